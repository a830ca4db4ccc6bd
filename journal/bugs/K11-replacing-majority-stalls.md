# K11: replacing a majority of the replicas, with the leader, never finished

Status: fixed

The project's promise check had suspected it, and a model testing the replicas showed it: the removed leader kept leading, and the new replicas refused it.

**Cause.** The voters changed only once all new replicas had caught up. The leader handed over only if half of the voters remained, and could pick another removed one.

**Fix.** The voters change one step at a time (F28). A removed leader hands over whenever a remaining voter runs, and removed replicas are the last choice in a transfer or a campaign.

**Cost.** None.

**Test.** `majority_of_the_replicas_is_replaced_with_the_leader`.
