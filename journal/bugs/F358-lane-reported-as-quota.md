# F358: after a full batch, rows that wait in a lane report a quota that is not reached

Status: fixed

A model testing the fix of [F355](F355-serial-lanes-delay-hold.md) found it. It is a variant of [F350](F350-fence-reported-as-quota.md). Only a message is wrong.

**Symptom.** A conflicting row at a full batch moved a member's other row to a lane. The batch limit was raised, so the row waited behind the allowance, and the member submitted another conflicting row.
From then until the delay ended, the row's `reason` and `/v1/status` said "the submitter has max_pending_trades unsettled". It had about 500 pending trades, with a quota of 12,000,000.
It showed in 3 of 3 runs. Without the second conflict, or with the program from before the fix of F335, the reason stays that of the last refusal: "the collecting batch holds max_batch_trades".

**Cause** (from the code). `Outbox::get_status` (kairn-member/src/outbox/handle.rs) reports `PendingQuota` whenever a lane exists and the client has no refusal. `split_main_groups` also creates lanes at `BatchFull`.
That fallback is older than the fix of F335. Its fence now replaces the groups that had the refusal.

**Proposed fix.** Store the last refusal that created or kept a lane, and report it in place of the constant `PendingQuota`.

**Why it stayed open.** No fix was attempted: it was found too late to test one.

**Fix.** Each lane of the new outbox keeps the ledger's last deferral, which is the reported reason.

**Test.** `row_after_a_full_batch_reports_no_pending_quota` (kairn-member), `full_batch_is_reported_as_such_and_is_tried_ever_more_rarely` (kairn-outbox).
