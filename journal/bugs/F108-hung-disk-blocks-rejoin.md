# F108: while one follower's disk hung, a restarted replica never rejoined

Status: fixed

A model testing the fix of K2 found it. With one follower's `fsync` blocked, a restart of the other stopped the network.

**Cause.** A replica answered a poll only once it had stored the caller's new generation.

**Fix.** It no longer waits. The log's writer stores the vector before any later entry or vote, so every peer that forms a majority with the new process has it on disk. A peer that
crashes before its write must rejoin, which needs all of those or a leader whose majority includes one, and so it learns the vector again.

**Cost.** None.

**Test.** `follower_rejoins_while_the_disk_of_the_other_hangs`.
