# F290: after an accepted loss, a poll that the added replicas miss abandons their logs

Status: fixed

The rejoin model found it when it got the case of [F277](F277-loss-accepted-without-added-replicas.md), whose fix is incomplete. It was not repeated on real processes.

**Symptom.** The genesis replicas restore a backup from before a replica was added, and that replica has its disk. They wait for it, accept the loss, and begin to copy its log. It then stops answering, before they have the entry that adds it.
They rejoin with the backup's log, and commit other entries in place of those on the intact disk (O5).

**Cause.** `Rejoin::handle_poll` (`kairn-coordinator/src/rejoin.rs`) required the added replicas only for the first floors. A later poll may lower the log floor, in case its only holder has lost it,
and after an accepted loss no longer checks for a lost majority. Without the added replicas, the best log in that poll was the backup's.

**Fix.** Every poll after an accepted loss requires the added replicas too.

**Cost.** If an added replica fails for good during that copy, the others wait until they are restarted with it in `lost_replicas`.

**Test.** `recovery_keeps_the_entries_that_only_added_replicas_have` (the model), which violated agreement before the fix.
