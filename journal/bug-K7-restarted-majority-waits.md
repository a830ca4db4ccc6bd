# K7: a majority that restarts while one replica is dead waits for the operator

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** With one of five replicas dead, two others restarted. The four did not serve until the dead one was listed in `lost_replicas`.

**Cause.** A starting replica does not trust its disk. Without a serving majority, it needs an answer from every other replica; see [rejoin](rejoin.md).

**Why it is open.** No safe fix exists. Take 2f + 1 replicas, of which one is silent and the others have restarted, and compare two executions:

1. An entry was committed on the silent replica and f others, and those f come back with disks from before it.
2. That entry never existed.

The running replicas see the same in both, and in both a majority of the disks is intact. In the first they must wait, or an acknowledged trade is lost. So they must wait in
the second too. A local marker of a current disk does not tell the two apart: it is restored with the disk, and one outside the disk is stale if the replica has meanwhile run on
another machine. Starting anyway would trade this delay for a loss of data.

**Test.** `test_restarted_majority_serves_while_one_replica_is_dead` in `tests/known_issues`, which is expected to fail.
