# F155: the backup that follows a replacement tolerates no lost replica

Status: fixed

A model testing restores found it. It is [F2](F2-signers-without-majority.md)'s window, which a backup keeps for good.

**Symptom.** Replica 3 was replaced with 4, and a backup was taken "at once", as `docs/backup.md` asks. It was restored on replicas 2 and 4, a majority, with replica 1 in `lost_replicas`. Both served, and nothing settled after the
resumption: `an unsettled batch needs the signatures of a majority of replicas 1, 2, 3, and only 1 of them can sign`. The runbook requires only the keys of a majority (O3, R13). It repeated in 3 of 3 runs.
In the control, the backup is taken three batches later, and the network settles. A periodic run into the same directory ends the exposure; a kept copy has it for good.

**Cause.** The signers follow the replicas two batches later, which is 20 s by default. `replace-replica` returns before that, and `create_backup` (`kairn-replica/src/backup/create.rs`) neither checks nor reports the pending signers.

**Fix.** While the signers are changing, `kairn backup` waits for that to end, for up to a minute.

**Limit.** If nothing settles in that time, as during a pause, it warns, and takes the backup with the former signers. Refusing would be worse: every earlier backup has those signers too, and less data. A restore cannot
change them, because each certificate names the signers of the next. The warning has no test.

**Cost.** Such a backup starts up to two batches later.

**Test.** `test_backup_after_a_replacement_settles_with_a_majority_of_the_keys`.
