# F308: `wait_for_settlement` raises `NotFoundError` when a long-pending trade settles

Status: fixed

A model testing the Python client found it. Minor.

**Symptom.** A trade had rolled for nine days, and `get_trade` gave `pending`. The back office called `wait_for_settlement`, the seller got its security, and the trade settled.
The call raised `NotFoundError`: "the member has no trade with trade_id "T1" that is pending or within the retention window". `docs/python.md` says that the call waits until the node has verified
the settlement (I25), and that `NotFoundError` means "Correct the call". So the back office sees a trade that it has just paid for disappear. The statement and the events are right.
It showed in every run under rules 4, and a trade of two days passes. By `docs/commands.md`, rules 5 drop the ids six hours later, which the test does not wait for.

**Cause.** Once the ledger has dropped a date's ids, `find_trade` (`kairn-member/src/api/trades.rs`) finds the trade only among the books' pending trades, which it leaves when it settles or is cancelled.
`MemberClient.wait_for_settlement` passes the 404 on.

**Proposed fix.** In `wait_for_settlement`, if a trade that it has seen pending gets 404, read its outcome from the statement of the batches since then. At least raise an error that says
that the trade has settled or been cancelled, and document the limit in `docs/python.md`.

**First attempt.** The error said that the trade was no longer pending. Reading the outcome in the client would have repeated the books' logic.

**Fix.** The books keep each trade that became final when its date had nearly left the ledger's index, until the retention window has passed its finality. A look-up asks them after the ledger.

**Test.** `tests/regressions/interfaces/test_wait_for_expired_trade.py`.
