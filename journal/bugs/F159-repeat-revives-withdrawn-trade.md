# F159: an unchanged repeat of a submission settles a trade whose cancellation was confirmed

Status: fixed

A model testing the fix of [F36](F36-queued-trade-cannot-be-held-in-pause.md) found it.

**Symptom.** During a pause, a trade was `queued`. Its submitter cancelled it, and got `is_cancellation_complete`. The back office then repeated its submission unchanged, to get the answer. The trade was accepted, and settled.
A hold ends the same way, without a release. If the first copy was accepted instead of queued, the same requests give `duplicate`, and nothing settles.
The documents ask for that repeat: "submitting it again is always safe" (I12, I3, and the Python client's `OutcomeUnknownError`), and step 3 of a failover is "Submit again each trade whose status was `queued`".
So it breaks I12 and C22 (a cancellation cannot be withdrawn), and for a hold C21. It showed in 2 of 2 runs for each instruction. The control, with room in the batch, passes.

**Cause.** `withdraw_rows` (`kairn-member/src/outbox/ahead.rs`) has the ledger reject the row as `Withdrawn`, which leaves its id free. The order token stops only a request that began before the withdrawal.
A cancellation and a hold are not told apart, and a repeat is not told apart from the submission that is meant as a release.

**Fix.** The ledger remembers each withdrawn id for the retention window, and rejects a later row of either party (`admission/marked_ids.rs`). The auditor mirrors that. A withdrawal is therefore final, so only a cancellation withdraws.

**Rejected.** A record in the member node: one in a file misses a failover, and one in the books misses a start during an outage. A release of a withdrawn id needs a new command, and a query to keep the 404 of an unknown trade.

**Cost.** The hold of [F36](F36-queued-trade-cannot-be-held-in-pause.md) needed another fix. The ledger remembers at most 2^21 ids a member, at about 50 bytes each.

**Test.** `neither_party_can_submit_a_withdrawn_trade_again` (kairn-ledger), `repeated_submission_of_a_withdrawn_trade_is_rejected` (kairn-member), and `test_repeated_submission_does_not_settle_a_cancelled_trade`, which also audits.
