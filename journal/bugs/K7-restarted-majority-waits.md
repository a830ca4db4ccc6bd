# K7: a majority that restarts while one replica is dead waits for the operator

Status: open. With five replicas it is fixed once the dead one has been silent for 15 to 20 s; see [active-set.md](../active-set.md).

**Found by** a model reading the records of release 0.5.0.

**How it showed.** With one of five replicas dead, two others restarted. The four did not serve until the dead one was listed in `lost_replicas`.

**Cause.** A starting replica does not trust its disk. Without a serving majority, it needs an answer from every other replica; see [rejoin](../rejoin.md).

**Why it is open.** No safe fix exists if the loss and the restarts coincide. An earlier version of this entry claimed that for every case, and missed that the survivors can first commit that nothing commits without them. Take 2f + 1 replicas, of which one is silent and the others have restarted, and compare two executions:

1. An entry was committed on the silent replica and f others, and those f come back with disks from before it.
2. That entry never existed.

The running replicas see the same in both, and in both a majority of the disks is intact. In the first they must wait, or an acknowledged trade is lost. So they must wait in
the second too. A local marker of a current disk does not tell the two apart: it is restored with the disk, and one outside the disk is stale if the replica has meanwhile run on
another machine. Starting anyway would trade this delay for a loss of data.

**A second reading.** Another model tried to refute this, and could not. The argument stands, with two additions.

- Execution 1 is within A1 as worded: the entry is gone from f disks of 2f + 1, which is no majority. Reading A1 as "a majority still holds it" would exclude it, but would also exclude the loss of one disk
  just after a commit on a bare majority, which "a replica with an old, empty or damaged disk catches up" plainly covers. The executions contradict B2 and R5 on one side, and R13 and A4 on the other. Safety goes first.
- Not every replica need restart. With s silent and r restarted replicas, the entry can be hidden whenever s + r is a majority, because those may be its only holders. Otherwise the replicas that kept running are
  a majority, and give floors. So after crashes, Rejoin waits in exactly the ambiguous cases. The observed one has s = 1 and r = 2.

| attempt | why it fails |
|---|---|
| Ask the two replicas that kept running whether the restarted ones are current | They may have been cut off while the other three committed. |
| Use their memory of the last acknowledgement, or of a clean stop | It gives a lower bound. A later process may have run, and its disk been put back, while they were cut off. |
| The same, with the fence's generations | A later process needs floors from a majority of the others, here the silent one, the other restarted one, and one that kept running. So with r = 2 a clean stop that was announced to both would suffice. A crash announces nothing, and K7 is about crashes. |
| A lease: no entry commits unless the others have heard of it within some time | Safety would depend on a timeout (R15), or a cut-off minority would stop settlement. |
| Commit on f + 2 replicas | It only moves the limit, and two failures of five would stop settlement. |
| Ask the members for their acknowledgements | The one that has it may be silent too. |
| Start anyway, paused, in a new epoch | That is `lost_replicas` without the operator, and loses the trade in execution 1. |

**Test.** `test_restarted_majority_serves_while_one_replica_is_dead` in `tests/known_issues`, which is expected to fail.
