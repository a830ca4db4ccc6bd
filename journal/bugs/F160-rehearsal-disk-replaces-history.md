# F160: one disk from a restore rehearsal replaces the history of an intact majority

Status: fixed

A model testing the fixes of [F115](F115-abandoned-epoch-after-lost-disk.md) and [F126](F126-restore-drill-stops-network.md) found it. 0.5.0 has it too.

**Symptom.** A restore was rehearsed on isolated machines, as `docs/backup.md` says, and the copies were stopped. The real network, which had never been restored, continued, and its replicas restarted once.
Replica 3 then moved to one of those machines, whose `data` was still there ("the key, and an empty, old or damaged disk: Start it"). After a restart of the replicas, all three served the rehearsal's history
without an error. A confirmed deposit and the certified batches since the backup were gone, although replicas 1 and 2 had intact disks and nobody had allowed a lost majority (O4, R5, B2).
It repeated in every run. With `data` removed, nothing is lost.

It needs no restart: in 3 of 5 runs the moved replica's polls were faster than the serving leader's floors. The serving replicas then entered the rehearsal's epoch and paused, or both exited with
`the cluster has abandoned entries`, which tells the operator to move the two sound directories away. In the other two runs the moved replica exited, as it should, but systemd would start it again.

**Cause.** `Report::has_rival_epoch` (`kairn-coordinator/src/rejoin.rs`) takes epoch 0 for no evidence ([F98](F98-old-disks-outvote-restored-history.md)), so the one log of a later epoch is the best log.
`Rejoin::handle_poll` accepts it even if a report has `is_active_leader` in an earlier epoch.

**Fix.** An intact voter of epoch 0 is now a rival like any other, so no replica takes floors from such a poll. The voters are counted in the earlier history's set as well, because the two sets may differ.
A majority that serves goes on, and the moved replica stops at its leader's floors.

**Rejected.** Letting the intact majority continue after a restart. Its reports are those of F98, in which it is the wrong history.

**Cost.** After a restart of all replicas, they wait until the operator has moved that directory away. F98's case, a majority of disks from before the first restore, waits too, and then needs `--allow-lost-majority`.

**Tests.** `disk_of_a_rehearsed_restore_does_not_replace_the_history_of_an_intact_majority`, and `tests/regressions/backup/test_rehearsal_disk.py` on real processes.
