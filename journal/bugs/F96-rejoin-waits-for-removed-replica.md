# F96: Rejoin waited for a removed replica that only the snapshot listed

Status: fixed

A model testing the fix of F1 found it. After a replacement, or the removal of a mistyped second replica, a restart before the next snapshot never ended.

**Cause.** Rejoin took the replicas that may have become voters from the snapshot too, and the removal was only in the log.

**Fix.** It takes them from `network.toml`, and from the learners of the log's last membership whose address is known.

**Rejected.** Leaving out every replica that the snapshot has. An image from between an addition and its promotion would then serve alone.

**Cost.** None.

**Test.** `replica_that_only_the_snapshot_lists_is_awaited_until_it_is_removed`.
