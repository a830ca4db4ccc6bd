# F196: a backup from before the new replica votes tolerates no lost replica, and gives no warning

Status: fixed

A model testing the fix of [F155](F155-backup-keeps-old-signers.md) found it. That fix is incomplete.

**Symptom.** `replace-replica` replaced replica 3 with 4, and a backup was taken "at once", as `docs/backup.md` asks, before replica 4 had started or caught up. The command waited for the signers, and succeeded without a warning.
It was restored on replicas 2 and 4, a majority, with `lost_replicas = [1, 3]`. They never elected a leader: `kairn status` showed a follower and a learner, and both logged only `catching up with the leader`.
The runbook requires only the keys of a majority (O3, R13). It repeated in 3 of 3 runs, and in 2 of 2 in which replica 4 still replayed its log. The control, in which replica 4 serves before the backup, settles.
A periodic run into the same directory ends the exposure; a kept copy has it for good.

**Cause.** The backup's membership has the voters 1 and 2, and the learner 4. `wait_for_current_signers` (`kairn/src/commands/backup.rs`) looks only for the problem `signers_changing`, and `find_signer_problem` compares only the sets of signers.
The signers follow the directory, whether or not the new replica votes.

The wait can also be skipped. `Query::Problems` may go to the new replica if the backup's `network.toml` does not list it, and a replica that does not serve reports no problem of the signers. That affected 1 or 2 of the concurrent backups in each of 4 runs.

**Fix.** The restore counts the learner (`kairn-coordinator/src/promotion.rs`). If the loss has been accepted, and `lost_replicas` leaves no majority of the voters, but one of the voters and learners together, the remaining replica with the best log
appends that membership itself. It does so once all the remaining ones have stored the new epoch, and they keep their permission until then, so a crash at any point can be repeated. Without the entry, no leader could ever be elected in that state.

The backup asks every replica for its problems if the first one does not serve.

**Rejected.** Failing the backup: every earlier backup needs the same keys, and has less data. Promoting a replica before it runs: a restart of either voter would wait for it.
Adding the entry in `kairn restore`: without a new epoch, its log id could be that of another entry on a surviving disk.

**Limit.** The signers must have changed before the backup ([F155](F155-backup-keeps-old-signers.md)). Without an accepted loss nothing is promoted, so a running network of two voters still needs both until the third has joined, or the runbook for a lost majority ([F232](F232-intact-voter-blocks-promotion.md)).

**Tests.** `restore_counts_the_learners_at_any_order_of_starts_and_power_losses`, and `test_backup_from_before_the_new_replica_votes_settles_with_a_majority_of_the_keys`. The race with a replica that does not serve has no test.
