# F213: a backup gives no warning while its signers have no majority

Status: fixed

A model testing the fix of [F155](F155-backup-keeps-old-signers.md) suspected it, and the model that fixed it reproduced it.

**Symptom.** Replica 3 was replaced with 4 during a pause, and replica 1 then stopped. `kairn backup` succeeded without a warning, although a restore of it needs the keys of two of the replicas 1, 2 and 3. `docs/backup.md` says that it warns.

**Cause.** `find_signer_problem` reports `no_signer_majority` instead of `signers_changing` then, and `wait_for_current_signers` looked only for the latter.

**Fix.** It looks for both. The backup is still taken, for the reason in F155.

**Test.** `test_backup_warns_if_its_signers_have_no_majority`.
