# F238: a bare majority takes trades although one of its disks is nearly full

Status: fixed

A model testing the core suspected it, and another reproduced it on the in-memory cluster.

**Symptom.** With one replica of three dead and one below `min_free_disk_bytes`, the third took trades. They would fill the low disk, and settlement would then stop (R11).

**Cause.** `monitor_health` and the `disk_full` problem counted a replica that does not answer as one with free space.

**Fix.** If any disk is low, trades are refused unless the replicas that answer and have space are a majority. Both use `lacks_majority_with_space`.

**Cost.** While a disk is low, a late health report from another replica can refuse trades until the next poll. They stay in the members' outboxes.

**Test.** `new_trades_are_refused_while_the_majority_needs_a_nearly_full_disk` (kairn-replica).
