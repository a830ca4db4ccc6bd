# F200: the counterparty does not know a padded id that is accepted under rules 4

Status: open

A model testing the fix of [F192](bug-F192-padded-id-at-failback.md) found it. The fix of [K36](bug-K36-respelled-id-settles-twice.md) is incomplete. It needs a row of 0.4.0 that is still queued at the activation of rules 4, so it is rare.

**Symptom.** The buyer's node of 0.4.0 queued `"T1 "` behind a full batch, was upgraded, and was down while rules 5 became active. At its start it sent the row, which settled. The seller's node then accepted `"T1"`
with the same date and terms, and the buyer paid twice (B3, C2). `docs/upgrades.md` says that "the API of either party's node rejects" that row. It repeated in 3 of 3 runs. If the row is accepted before the activation, `"T1"` is rejected.

**Cause.** `Scanner::scan_stream` (`kairn-member/src/api/padded_ids.rs`) ends for good at the first page with a batch of rules 4. The ledger still accepts a padded id in a group without the conflict flag, as an inherited row is.
Only the node whose outbox had the row knows it, from `queued_ids`. A standby of the buyer that had ended its scan accepted `"T1"` too (one run).

**Proposed fix.** Continue the scan until the last trade date that can have been queued before the activation has closed, or note padded ids in the node's own event consumer.

**Test.** `counterparty_knows_a_padded_id_that_is_accepted_under_rules_4` (kairn-member) is expected to fail. No fix was attempted yet.
