# F369: rejoining replicas copy a damaged snapshot for ever

Status: open

**Found by** the simulation with random faults, while the pacing of [acknowledgements.md](../acknowledgements.md) changed its timing: seed 1, with the workload `mixed` at 200 trades/s, 35 batches, five replicas and two gateways.
Later commits draw other faults for that seed.

**How it showed.** After a restart of every replica, three of them logged `cannot copy the log source=5 ... is corrupt` every 0.1 s until the run's timeout. Another peer appeared to have an intact snapshot.

**Cause,** from that log. Rejoin copies from the one peer with the best log. That peer's snapshot is damaged, and it rebuilds a snapshot only with a majority, which waits for the copy.

**Why it is open.** The fix is to take the snapshot from any peer whose snapshot reaches the start of the best log, and only the entries from the best one. That changes the safety argument of [rejoin.md](../rejoin.md), and has no test yet.
