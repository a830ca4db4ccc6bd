# F240: a conflicting row holds nothing if its date expires while it is queued

Status: fixed

A model testing the core named it as a limit of [F210](F210-repeat-below-retention-floor.md), and another reproduced it on real processes.

**Symptom.** Under a trusted agreement, a trade has rolled for five days. The counterparty submits other terms during an outage, and gets `queued`. The row is sent after midnight, and rejected for its date.
The trade is not held, and settles once it has cover (C20). Without the midnight it is held. The member gets a `trade_rejected` event, and a repeat of the row holds the trade.

**Cause.** The ledger rejects every row below the retention floor. The member's API then holds the trade from its books, but only while the request still waits.

**Fix.** The member's stream is the durable record. The outbox keeps each flagged row that the stream shows as rejected for its date (`outbox/expired_conflicts.rs`), and holds by number each pending trade that such a row conflicts with
(`outbox/known_trades/expired.rs`). A release waits for that, as it does for a queued row. A release that the stream shows under a higher sequence cancels the hold, so a restart or an old disk undoes none.
The active node stores no checkpoint past a row that it has not handled, and a standby keeps such rows for its promotion. It works under rules 4 too.

**Rejected.** A hold in the ledger: it changes a result, the auditor and the books, and covers only the two days for which the index still has the id.
Keeping the group open until its hold: a fence or a restart would send the rejected rows again, and a future date could then be accepted.

**Cost.** One search of the pending trades after such a rejection, at most every 200 ms. A checkpoint can wait 1 s for it. If the request still waits, the API sends a second hold.

**Limits.** The hold follows the rejection by a round trip, and funding can select the trade meanwhile, as it can while the row is queued. A standby forgot the row at a restart
([F320](F320-standby-forgets-expired-conflict.md)). The fix caused [F269](F269-rebuilt-node-holds-later-trade.md).

**Tests.** `tests/regressions/instructions/test_conflict_expires_while_queued.py`. No test covers the checkpoint's wait. A standby's promotion after the hold, with and without a release, passed once on real processes.
