# F29: restored replicas served history to a key that their ledger did not have

Status: fixed

A model testing recovery found it. A replica that had missed the restore ran for five seconds. A replica that had been added after the backup could then copy history.

**Cause.** A replica adopted every key that any peer listed, for good. A key in `network.toml` had the same rights as one in the ledger.

**Fix.** History, snapshots and the log go only to a replica of the ledger or of the log's last membership. Other keys of the file or of a peer count only while the replica
catches up, so that it can follow a leader that it does not know yet. It ignores the list of a peer in an earlier history epoch, and exchanges nothing with one in `lost_replicas`.

**Cost.** None.

**Test.** `replica_that_a_restore_has_undone_copies_no_history`, with and without that key in the file.
