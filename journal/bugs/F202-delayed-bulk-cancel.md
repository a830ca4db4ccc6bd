# F202: a delayed `cancel --counterparty` cancels a trade that was submitted later

Status: fixed

A model testing the clients with delayed requests found it. The fix of [F23](F23-delayed-bulk-release.md) is incomplete.

**Symptom.** `kairn cancel --counterparty BIC` exited with 3, because its request was delayed in transit. The back office then submitted a new trade under a matched agreement, and got `accepted`.
The delayed request arrived, and cancelled that trade, which its submitter can do alone while it is unmatched. The counterparty's submission got `duplicate`, and the trade never settled. A cancellation is final, and the id is used.
It breaks "a request that is delayed on its way to the member node overrides no later one" (`docs/guarantees.md`, and `docs/python.md`). It showed in every run. If the request arrives before the submission, the trade settles.
Only a repeat with `--counterparty` supersedes the request, and that cancels the new trades too. `docs/cli.md` says "to leave those out, use `--file`", which leaves the delayed request valid.
By the code, a delayed `hold --counterparty` likewise holds later trades, even after a confirmed `release --counterparty`, because the selection's subject includes the kind of instruction.

**Cause.** `select_counterparty_trades` (`kairn-member/src/api/trade_references.rs`) selects the trades that are pending when the request arrives. An accepted submission records no change in `RequestOrder`, so nothing supersedes the instruction for that trade.

**Fix.** The node records when the last submission with each counterparty began. A cancellation for a counterparty whose token is earlier gets 409 `superseded`, after its selection and before any effect.
A hold and a release for one counterparty now supersede each other.

**Rejected.** Leaving out only the later trades needs a position for each row, and would silently skip a trade that was submitted again. An age of a few seconds leaves the bug for shorter delays.

**Cost.** A back office must stop submitting trades with a counterparty while it cancels them all, or repeat the request. A delayed hold still applies to later trades, which a release undoes.

**Test.** `test_delayed_bulk_cancellation_skips_a_later_submission`, and `later_release_for_a_counterparty_supersedes_a_delayed_hold` (kairn-member).
