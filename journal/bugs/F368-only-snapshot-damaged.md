# F368: damage of the only snapshot blocks a restart

Status: fixed

**Found by** seed 77 of the simulation, once the pacing of [acknowledgements.md](../acknowledgements.md) had changed its timing.

**How it showed.** Only the leader had built the network's first snapshot, and it had purged its log. That snapshot was then damaged, and three of the other four replicas restarted. None served again.

**Cause.** The replica without a snapshot answers nobody until it sees a majority that has its state. Since [F94](F94-damaged-snapshot-blocks-mixed-restart.md), a rejoining peer counts if it has
a snapshot. One whose log starts at the genesis needs none, but counted as a lost disk. The rejoining peers waited for that replica's answer.

**Fix.** The replica asks each peer without a snapshot whether it has a whole log, and counts those that do. A peer of release 0.6.0 cannot answer, and counts as before.

**Test.** `damage_of_the_only_snapshot_does_not_block_the_restart_of_peers_with_whole_logs` (kairn-replica).
