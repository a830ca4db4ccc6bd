# F231: after a lost majority, the runbook admits a revoked auditor key again

Status: fixed

A model testing the loss runbook found it. It is rare: the admission and the revocation must both follow the backup.

**Symptom.** After a backup, the operator admitted an auditor and revoked it. Two of three disks were lost, and the backup was restored there, as step 2 of "A lost majority" says. The third disk had both commands. The operator then followed step 1 of "After a loss of data",
and repeated its commands since the time that `kairn restore` printed. `admit-auditor` admitted the key under a new id, and `revoke-auditor` with the original id succeeded without any effect. The revoked key then downloaded the whole ledger (O19, S4, I3).
No command lists the auditors. It showed in 2 of 2 runs, and not if all three disks are restored.

**Cause.** `Directory::revoke_auditor` (`kairn-ledger/src/directory/registration.rs`) forgets the key, and accepts an id that is already revoked. The runbook assumes that every command after the printed time is lost, which is untrue if a newer disk survives.

**Fix.** Only the runbook changed. Step 1 says that some commands may have survived, leaves out the admission of an auditor that was since revoked, and takes ids from the repeated admissions.

**Rejected.** Refusing the revocation of an id that is already revoked: its repeat after an unknown outcome must succeed. Refusing a revoked key for ever: the ledger forgets it, and admitting it again is the way to undo a mistaken revocation.

**Test.** `tests/regressions/backup/test_revoked_auditor.py` follows the new step 1 for an admission whose id changes. With the original id, it fails.
