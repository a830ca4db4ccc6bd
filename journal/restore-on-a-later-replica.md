# A backup that is restored only on a later replica (F296)

A model fixing the rejoin saw replicas without history after such a restore. It is a departure from the runbook, and loses nothing, so the code is unchanged.

**What happens.** A network of three took a backup, grew to five, and lost every disk. The backup was restored only on replica 4, and all five got `--allow-lost-majority`. Replicas 1 to 3 copied the snapshot and the log from 4, and served.
`status` showed `0 of 3 copies` of the batches up to the snapshot, and `audit`, `movements` and a new backup failed. It repeated in 3 of 3 runs. With the backup on every replica, it showed `3 of 3 copies`.

**Cause.** History is copied only from the replicas in the ledger, and the restored ledger does not list replica 4.

**The runbook does not allow it.** "A restore" says "for each replica", and "A lost majority" restores the backup on each replica that lost its disk.

**No history is lost.** The backup and replica 4 keep every chunk, and a further run into that backup fails and leaves it intact. Each of two repairs gave full copies and a passing audit on real processes:
copying the backup's chunks into one replica's `data/history`, as the runbook for a batch without a copy says, and `kairn operator add-replica` for replica 4.

**Rejected.** `kairn restore` could refuse a replica that the backup's ledger does not list. That would also refuse step 2 of the runbook on a later replica, and the seeding of a new replica from an older backup.
Copying history from a replica outside the ledger would trust a key that the restored network has not admitted.
