# F196: a backup from before the new replica votes tolerates no lost replica, and gives no warning

Status: open

A model testing the fix of [F155](bug-F155-backup-keeps-old-signers.md) found it. That fix is incomplete.

**Symptom.** `replace-replica` replaced replica 3 with 4, and a backup was taken "at once", as `docs/backup.md` asks, before replica 4 had started or caught up. The command waited for the signers, and succeeded without a warning.
It was restored on replicas 2 and 4, a majority, with `lost_replicas = [1, 3]`. They never elected a leader: `kairn status` showed a follower and a learner, and both logged only `catching up with the leader`.
The runbook requires only the keys of a majority (O3, R13). It repeated in 3 of 3 runs, and in 2 of 2 in which replica 4 still replayed its log. The control, in which replica 4 serves before the backup, settles.
A periodic run into the same directory ends the exposure; a kept copy has it for good.

**Cause.** The backup's membership has the voters 1 and 2, and the learner 4. `wait_for_current_signers` (`kairn/src/commands/backup.rs`) looks only for the problem `signers_changing`, and `find_signer_problem` compares only the sets of signers.
The signers follow the directory, whether or not the new replica votes.

The wait can also be skipped. `Query::Problems` may go to the new replica if the backup's `network.toml` does not list it, and a replica that does not serve reports no problem of the signers. That affected 1 or 2 of the concurrent backups in each of 4 runs.

**Proposed fix.** Wait, and then warn, also while the voters in the leader's status differ from the directory's replicas. Treat the problem `not_serving` as no answer.

**Why it is open.** That would only warn, and was not built. The runbook now has the operator take the backup again once the new replica serves. Such a backup needs the keys of both its voters.

**Test.** `test_backup_is_restored_with_a_majority_of_the_keys` in `tests/known_issues` is expected to fail.
