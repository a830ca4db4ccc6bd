# F240: a conflicting row holds nothing if its date expires while it is queued

Status: open

A model testing the core named it as a limit of [F210](bug-F210-repeat-below-retention-floor.md), and another reproduced it on real processes.

**Symptom.** Under a trusted agreement, a trade has rolled for five days. The counterparty submits other terms during an outage, and gets `queued`. The row is sent after midnight, and rejected for its date.
The trade is not held, and settles once it has cover (C20). Without the midnight it is held. The member gets a `trade_rejected` event, and a repeat of the row holds the trade.

**Cause.** The ledger rejects every row below the retention floor. The member's API then holds the trade from its books, but only while the request still waits.

**Proposed fix.** In new rules, let a flagged row below the retention floor hold a pending trade for as long as the index has its id.

**Why it is open.** That changes a ledger result, the auditor and the books, and covers only about two more days. A hold that the outbox sends after the rejection needs a durable record of its own, and a position in the order of requests that
survives a restart, or it undoes a later release. Neither was built.

**Test.** `test_queued_conflict_holds_its_trade` in `tests/known_issues` is expected to fail.
