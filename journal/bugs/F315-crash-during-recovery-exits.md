# F315: a replica that crashes during a recovery from a lost majority can exit at its restart

Status: open

A model testing the fix of [F290](F290-later-poll-lowers-floor-after-loss.md) found it. It is a minor consequence of [F138](F138-one-recovery-begins-two-epochs.md), whose known issue names only the audit's count. It is no regression. Nothing was lost.

**Symptom.** Two disks of three were lost, and all replicas started with `--allow-lost-majority`. One was killed while it copied the log, and started again 3 s later. The others served.
It exited with `this replica's vote is from a restore that the serving replicas lack, such as a rehearsal; move the data directory away`, although there was only this recovery (R5, O5).
The test, with eight recoveries a run, showed it in 4 of 5 runs, and in 3 of 5 with the program from before F290's fix. The control, without the crash, passed its eight recoveries.
Random crashes also hit the replicas with the intact disks: the only one of three once in 108 recoveries, and both of five once in 22.

**Cause.** In `Rejoin::handle_poll` (`kairn-coordinator/src/rejoin.rs`), each replica that accepts the loss chooses an epoch above every vote that it sees. The others adopt a higher one only if they still reach that replica (`prepare_new_epoch`).
If it has crashed, they commit in the lower epoch, and `acquire_floors` (`kairn-consensus/src/rejoin.rs`) later fails with `AbandonedEpoch`.

**Proposed fix.** That of F138, so that one recovery chooses one epoch. Until then, name this case in the error, in "A lost majority" and in F138's known issue: the remedy is the same, once `kairn status` shows that the others have the whole history.

**Why it is open.** The attempt at F138 failed. The runbook now gives the remedy.

**Test.** `tests/known_issues/test_crash_during_recovery.py`, a race.
