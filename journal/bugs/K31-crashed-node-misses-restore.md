# K31: a node that crashed just after an answer did not notice that a restore lost it

Status: fixed

It was on record, and a model testing the operator's tools showed it with a withdrawal.

**Cause.** The outbox stores an answer up to 250 ms after the node gives it.

**Fix.** The file `last-run` says whether the last active process stored all its answers. If it did not, and the history epoch has changed, the node refuses to start. If the epoch
is the same, the start records the member's highest sequence as confirmed, for a later restore.

**Rejected.** Syncing before each answer. It would add a sync to every trade's latency, and stop acknowledgements while the disk stalls.

**Cost.** A node that crashed and then meets a restore refuses to start even if it lost nothing. The runbook moves its directory away in any case.

**Test.** `node_that_crashed_just_after_an_answer_notices_that_a_restore_lost_it`.
