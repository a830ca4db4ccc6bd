# F28: a replaced replica key kept reading and voting

Status: fixed

A model testing the storage found it. After `replace-replica` had succeeded, a process with the old key downloaded the ledger and voted, until the new replica had caught up.

**Cause.** A key is revoked when Raft drops its vote. The leader changed all voters in one step, after every new one had caught up, and `replace-replica` did not wait for that.

**Fix.** The leader removes a voter as soon as a majority of the resulting replicas votes and answers, and promotes each learner by itself. `replace-replica` returns only once every serving
replica has applied the removal. A restarted replica, which has not applied its log yet, lets only a member of that log's last membership copy it.

**What failed.** Judging the remaining voters by their last heartbeat: two that had just been killed still counted, and the change left no majority. Each is now polled.

**Cost.** While a running replica is replaced, the network has one voter fewer. The runbook retires a healthy replica by an addition and then a removal.

**Tests.** `replaced_key_is_revoked_before_the_new_replica_has_started` and `replacement_returns_once_the_old_key_is_revoked_and_can_be_repeated_after_each_step`.
