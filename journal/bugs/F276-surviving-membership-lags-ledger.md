# F276: surviving disks whose membership lags the ledger's replicas elect no leader

Status: fixed

The model that fixed [F259](F259-backup-membership-lags-ledger.md) named it as a limit, and another reproduced it on real processes.

**Symptom.** The ledger had the replicas 1, 2 and 4, and Raft still had the voters 1, 2 and 3. Replicas 1 and 3 were then lost. Replica 2, with its disk intact, and the new replica 4 followed "A lost majority" with `lost_replicas = [1, 3]`.
Both logged `lost_replicas leaves no majority of this log's voters`, and neither served, although a majority of the keys remained. Nothing on the disk is lost. A backup from that state is restored on the same two replicas.
By the code, the state also follows a replacement by 0.5.0 until the new replica joins, or a failure of all replicas within about 200 ms of a replacement.

**Cause.** `find_promoted_voters` (`kairn-coordinator/src/promotion.rs`) falls back to the ledger's replicas only if `restored-replicas` names them. Only the restore of a backup writes that file.

**Fix.** A starting replica with the permission, whose `lost_replicas` leaves no majority of its log's voters and learners, replays that log on a second copy of the snapshot's state (`find_restored_replicas`).
It reports the ledger's replicas in a poll, and a replica that must copy that log takes them from there. The promotion then follows F259.

The replay includes entries that may not be committed, because the promotion commits them. The set is a function of the last log id, and counts only for the best log, so survivors with different logs cannot force different voters.

**What failed.** The first version did not report the set. It passed 100 schedules of starts and power losses on the consensus crate, but stalled in 4 of 6 runs on real processes. There the new replica was a learner, so it could copy the log,
and it rejoined without a majority and spent its permission before the survivor had accepted the loss. With the set in the poll, 8 of 8 runs passed.

**Rejected.** Replaying in `kairn restore`: it would cost every recovery a replay, because `lost_replicas` may be set later.

**Cost.** Only such a start takes a second replay, and the memory of a second state. If the replay fails, the replica logs that, and elects no leader, as before.

**Tests.** `test_surviving_disk_on_which_the_replaced_replica_still_votes_settles`, and two more initial states of the model, in which the new replica has an empty or an old disk.
