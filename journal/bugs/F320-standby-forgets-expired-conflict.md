# F320: a restarted standby forgets an expired conflicting row, and the disputed trade settles

Status: fixed

A model testing the fix of [F240](F240-conflict-expires-while-queued.md) with a promotion found it.
It is no regression. It needs a row that expires while queued, a crash within about one round trip, and a restart of the standby.

**Symptom.** A queued conflicting row was rejected for its date, and the active node was killed before it had sent the hold. The standby was restarted, and then promoted. It held nothing, and the trade settled
on the counterparty's terms (C20). The old node, once it was back, listed no queued trade. It showed in 3 of 3 runs, and in 2 of 2 on an earlier build.
The trade stays pending if the standby is promoted without a restart, if it starts on an empty directory, or if the old node restarts instead.

**Cause.** `wait_for_expired_holds` (`kairn-member/src/outbox/expired_conflicts.rs`) delayed a checkpoint only while `role.check_active().is_ok()`. A standby stored a checkpoint past the rejection, and its `ExpiredGroups` are only in memory.

**Fix.** A node that is not active skips such a checkpoint too. `hold_group_conflicts` removes a group on any node once no trade is left to hold, so this lasts until the stream shows the hold, a release or the trade's end.
An active node may never send the hold, for example on release 0.5.0. So the standby stores the checkpoint anyway once that is overdue by 256 MiB of the member's stream.

**Rejected.** A bound in time: the stream, and not the time, is what a restart reads, and a promotion can come hours later. Storing the groups in the checkpoint: it changes a stored format just before a release.

**Cost.** The restart of such a standby reads up to 256 MiB more of its stream. Its statements are stored as before.

**Limits.** A standby still forgets the row if the trade stays pending and unheld for those 256 MiB, and it then restarts.
The hold follows a promotion by up to 200 ms and a round trip, and the trade can settle meanwhile, as it can while no node is active. The test's first form deposited cover at once, and so failed once
without any restart, in a batch that closed 266 ms after the promotion. It now waits for the hold.

**Tests.** `test_promoted_standby_holds_an_expired_conflict`, a race that fails only without the fix, and `standby_delays_a_checkpoint_only_up_to_max_overdue_bytes`. No run of real processes has reached the bound.
