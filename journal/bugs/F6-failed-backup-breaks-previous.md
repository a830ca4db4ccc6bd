# A failed backup broke the previous one

Status: fixed

A model testing the operator's tools found it. After a restore, the periodic backup ran into its usual directory. It failed with "any earlier one is unchanged", and that backup could no longer be restored.

**Cause.** The copy opened the backup's `history` as a replica does, which renamed the chunks after the new snapshot's batch to `*.retained` before any check for a fork.

**Fix.** A backup no longer opens a `History`. It replays the log first, then follows the digests back from the snapshot, and checks each chunk before it writes it. It never replaces an intact chunk of the previous backup.
The same mistake let a run *succeed* over a backup whose abandoned trades were in no batch yet; it now compares the history epochs too. A backup that 0.5.0 broke is repaired by renaming `*.retained` to `*.chunk`.

**Cost.** A second pass reads each certificate.

**Tests.** `a_backup_of_a_restored_network_leaves_the_backup_of_the_abandoned_history_intact`, `a_backup_of_abandoned_trades_is_not_replaced_although_no_batch_differs`.
