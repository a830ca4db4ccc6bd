# F369: rejoining replicas copy a damaged snapshot for ever

Status: fixed

**Found by** the simulation with random faults, while the pacing of [acknowledgements.md](../acknowledgements.md) changed its timing: seed 1, with the workload `mixed` at 200 trades/s, 35 batches, five replicas and two gateways.
Later commits draw other faults for that seed.

**How it showed.** After a restart of every replica, three of them logged `cannot copy the log source=5 ... is corrupt` every 0.1 s until the run's timeout. Another peer appeared to have an intact snapshot.

**Cause,** from that log. Rejoin copies from the one peer with the best log. That peer's snapshot is damaged, and it rebuilds a snapshot only with a majority, which waits for the copy.

**Fix.** When the installation fails, the replica takes from the other peers what they have of the same log: a snapshot, entries, or both (`log_copy.rs`). Before each step it asks the best peer for the last entry that the two logs share,
and copies nothing beyond it. Each step is then one that the best peer could have served before its purge, so the argument of [rejoin.md](../rejoin.md) is unchanged. Taking only a snapshot that reaches the start of the best log,
as first planned, fails if the other peer's snapshot is older and its entries cover the gap.

If no other replica has the purged entries in any form, they exist only in the damaged snapshot, and the replicas still wait.

**Test.** `rejoin_takes_another_snapshot_if_that_of_the_best_log_is_damaged` (kairn-consensus), which times out without the fix.
