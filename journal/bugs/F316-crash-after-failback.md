# F316: a crash just after a confirmed promotion lets a conflicting row hold a released trade

Status: fixed

A model testing the fix of [F250](F250-release-during-failback.md) found it. That fix is incomplete, and this is no regression. Minor: the trade only waits, and an event reports the hold.

**Symptom.** As in F250, the active node released a trade between the check and the claim of another node's promotion, and both calls succeeded. The promoted node was killed 0 to 50 ms after its answer, and restarted.
Its row then held the released trade, against "Both succeed, and the row is rejected without a hold" (`docs/member-api.md`) and C27. The journal of F250 names only a crash during the promotion.
It showed in 7 of 7 attempts in which both calls succeeded, with single and listed releases. It showed in none of 5 without a crash, or with a crash after 1.5 s.

**Cause.** `apply_late_releases` (`kairn-member/src/released_conflicts.rs`) only appended the changed rows to the outbox's buffer, which is written `FLUSH_DELAY` (250 ms) later. The node becomes active and answers before that.
After the restart the disk has the flagged row. `AnswerTracker::note_recorded` does not count the rejection of the unflagged row as its answer, so the node sends it again, with the flag.

**Fix.** `apply_late_releases` flushes the outbox before the node publishes its role. A failed write stops the node.

**Cost.** One write to the disk in a promotion during which the other node released a trade. A crash before the promotion's answer still leaves the flag, as F250 says.

**Test.** `test_crash_after_a_failback_undoes_no_concurrent_release`, a race that fails only without the fix.
