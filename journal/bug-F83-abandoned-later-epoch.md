# F83: a replica that had missed a second restore overwrote the restored history

Status: fixed

A model testing the operator's tools found it. A first restore ran while the clocks were an hour ahead, and a second one ran without replica 3. When that replica returned with its old
directory, all three served the first restore's history, and a confirmed deposit was gone.

**Cause.** An epoch is the Unix time of its start, so the abandoned log had the higher term, and Rejoin copied it as the best log.

**Fix.** A majority has stored the term of every entry, and only a restore takes that back. So if an intact majority of a log's own voters has votes in an earlier epoch, Rejoin ignores
that log and its vote, and its owner stops. The votes must be read after the log, or an election between the two reads would look the same; the two polls give that order.
The owner answers polls for 5 s more, because the others need it to start.

**Rejected.** Refusing any log that lacks the own commit point. A replica that has itself missed a restore sees the same, and could not tell which of the two must stop.

**Limit.** It is checked when replicas start, so a restore must stop every replica, as its first step says.

**Cost.** None.

**Test.** `log_of_a_later_epoch_that_a_second_restore_has_abandoned_is_not_copied`.
