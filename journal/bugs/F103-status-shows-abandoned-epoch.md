# F103: `status` showed the state of a replica whose later epoch was abandoned

Status: fixed

A model testing the fix of F83 found it. `status` reported no pause and epoch 0 while the network was paused in a new epoch.

**Cause.** It took the state of the replica with the highest term, which after a wrong clock can be the abandoned one.

**Fix.** A replica that has not rejoined ranks below every one that has.

**Cost.** None.

**Test.** `rejoining_replica_ranks_below_a_follower_with_a_lower_term`.
It fails [without the fix](../restored-checks.md#tests-that-had-never-failed).
