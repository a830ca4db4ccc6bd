# F154: after the procedure for earlier rules, a repeated withdrawal loses its key

Status: fixed

A model testing the fix of [F79](F79-backup-precedes-activated-rules.md) found it. That fix undoes the one of [F41](F41-repeated-withdrawal-loses-its-key.md).

**Symptom.** A backup of rules 4 was restored, as is the one from step 1 of an upgrade. The members and the operator followed "A ledger with earlier rules", and then steps 6 to 9. Step 7 says that a withdrawal above the balance
fails with `recovering`, and that its key stays unused (O10). It was rejected instead. After its trade had settled again, the same key still got `the unreserved balance is only 1000000000000`.
It repeated in 2 of 2 runs. The control, without the activation of step 2, passes.

**Cause.** `is_recovering` (`kairn-member/src/api/recovery.rs`) ends at the first settled batch of the new epoch, and step 2 of that procedure settles batches before any lost trade returns.
The hold that follows an incomplete cancellation (K29) depends on the same function, so it should be off in step 7 too; that was not run.

**Fix.** The procedure ends with a second restore, under rules 5 ([F136](F136-earlier-rules-runbook-cannot-be-followed.md)), so the recovery begins after its batches.

**Test.** `test_second_restore_gives_the_protections_of_rules_5`.
