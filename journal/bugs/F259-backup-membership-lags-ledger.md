# F259: a backup whose membership lags the ledger's replicas cannot be restored on a majority of the keys

Status: fixed

A model testing the fix of [F196](F196-backup-with-a-learner.md) found it. That fix is incomplete.

**Symptom.** Replica 3 was replaced with 4, and a backup was taken at once, as `docs/backup.md` asks. It succeeded without a warning. Restored on 2 and 4 with `lost_replicas = [1, 3]`, neither ever served, and no message gives a reason, although
"a new replica that did not vote yet in the backup counts towards the majority" (O3). Without the key of replica 1, that backup cannot be restored. There are two ways to such a backup:

1. This release: the backup begins within about 200 ms of `replace-replica`, and a batch has settled in between, so that it does not wait for the signers. The log then has the voters {1, 2}, and no learner. It showed once with batches of 500 ms, and in 2 of 4 runs of the test. The control, 1 s later, passed 4 of 4 times.
2. Any backup of 0.5.0 from before the new replica joined, however late: the voters are {1, 2, 3}, so with the learner only two of four remain. It showed in 3 of 3 runs. The same backup of 0.4.0 was restored.

**Cause.** `find_promoted_voters` (`kairn-coordinator/src/promotion.rs`) uses Raft's last membership, and not the ledger's replicas, which are {1, 2, 4} in both cases. `reconcile_membership` (`kairn-replica/src/leader/membership.rs`) adds the learner only at its next poll,
and a leader of 0.5.0 drops no voter before the new one has joined.

**Fix.** `kairn restore` writes the ledger's replicas at the end of its replay, with that entry's id, to `restored-replicas`. If no majority remains of the voters, or of the voters and learners, and the best log ends at that entry,
the forced promotion uses this set. It is a function of the log, so no two replicas can choose different sets. If no set has a majority, a starting replica logs that `lost_replicas` leaves none.

**Rejected.** Taking the set from `network.toml`: the files may differ between replicas, and from the backup. Only making the backup wait: that helps no backup of 0.5.0. Refusing to rejoin without a majority: a rehearsal on one machine does that.

**Limit.** Surviving disks with such a membership have no such file. That was [F276](F276-surviving-membership-lags-ledger.md).

**Tests.** `restore_uses_the_ledgers_replicas_if_the_membership_lags`, one more initial state of the model, and `test_backup_in_which_the_replaced_replica_still_votes_settles`, which has the membership of case 2.
Both cases were also repeated on real processes, case 2 with a backup of 0.5.0.
Both Rust tests failed when the promotion ignored `restored-replicas`. The model then stops at its own assertion that no first poll succeeds; without that assertion it finds the stall.
