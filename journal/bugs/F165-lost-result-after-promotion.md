# F165: a node starts although a restore lost its results, if a later sequence was consumed since

Status: fixed

A model testing the fix of F133 found it.

**Symptom.** The network was paused, and backed up. The active node confirmed a withdrawal and a trade, and was stopped in order. After the restore, the member's standby was promoted, as step 4 of the runbook
or any failover does. The first node then started as a superseded one, with no word of the loss, and `kairn promote` made it active again. Without the promotion it refuses with `the cluster has gone back`.
M16 and `docs/backup.md` say that a node refuses to start if the cluster has lost an acknowledgement or a command's result that it holds. The standby holds no such evidence, so no node of the member reports the loss.
It showed in 3 of 3 runs, and needs no batch to have settled since the backup.

It needs no second node. A node that ran during the restore, with a withdrawal waiting, stopped with `the cluster has gone back`. Its next start, as a service manager makes, succeeded: it was active,
with the lost withdrawal's amount in its balance. That is a race, which showed in 6 of 9 runs if the node was suspended during the restore, and in 1 of 14 otherwise.

**Cause.** `check_identity` (`kairn-member/src/continuity.rs`) takes `identity.next_sequence > applied_sequence` as proof that the sequence survived. Any later claim, by a promotion or a replacement on an empty directory,
raises `next_sequence` above every sequence of the earlier epoch. So does a command from before the restore, whose rejection (`WrongHistoryEpoch`) consumes its sequence.
`check_last_run` compares history epochs only after a crash, and `supervise_tasks` (`node.rs`) ends the run as an orderly one after `RolledBack`.

**Fix.** At its first start in a new history epoch, a node that holds results reads its stream from the fork on. If that has a command of the member with the sequence of its last result or a higher one,
the next sequence proves nothing, and the node refuses to start (`check_results_survived`). The file `history-epoch` tells it of the new epoch, so this covers a directory of 0.5.0 too.

**Rejected.** A log index in `last-run`: answers carry none, and the books may lag behind them at the stop. Comparing with the highest sequence from before the restore: a new claim can equal a lost one.

**Cost.** Such a node also refuses to start if its results survived. The runbook moves its directory away in any case.

**Test.** `later_sequence_does_not_hide_that_a_restore_lost_a_withdrawal` (kairn-member), with a new claim and with a rejected command.
