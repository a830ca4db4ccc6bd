# F83: a replica that had missed a second restore overwrote the restored history

Status: fixed

A model testing the operator's tools found it. A first restore ran while the clocks were an hour ahead, and a second one ran without replica 3. When that replica returned with its old
directory, all three served the first restore's history, and a confirmed deposit was gone.

**Cause.** An epoch is the Unix time of its start, so the abandoned log had the higher term, and Rejoin copied it as the best log.

**Fix.** If an intact majority of a log's own voters has votes in the earlier epoch of another restore, no replica takes floors from a poll, and each says which directories to move away.
The votes must be read after the log, or an election between the two reads would look the same; the two polls give that order. If the others already have a leader, the returning replica stops.

**What failed.** Letting that majority decide, which [lost data](F98-old-disks-outvote-restored-history.md).

**Rejected.** Refusing any log that lacks the own commit point. A replica that has itself missed a restore sees the same, and could not tell which of the two must stop.

**Limit.** It is checked when replicas start, so a restore must stop every replica, as its first step says.

**Cost.** The network waits until the operator has emptied that directory, which the runbook asks for anyway.

**Test.** `log_of_a_later_epoch_that_a_second_restore_has_abandoned_is_not_copied`.
