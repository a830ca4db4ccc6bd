# A replica served, spread and counted batches that a restore had abandoned

Status: fixed

The project's records named the missing check. Models testing stored data and recovery reached it with an archive that was mounted late, and with old files. A peer then copied them, and `status` counted them.

**Causes.** A file was trusted by its name. A copy whose next chunk was missing was not checked against the chain. `status` counted replicas that had missed a restore.

**Fix.** `history.records` has a fingerprint of each chunk that the replica wrote, imported or verified, and every open compares it. Any other file is a candidate: it counts as missing until its
certificate is the one that the next batch names. A change of the archive's id erases the records of its files. After a restore, a copy without its next chunk is refused unless that one is lost.
`status` ignores replicas that have not caught up, while any has.

A model testing the operator's tools added two cases. A replica that had missed a restore by 0.4.0, which began no epoch, installed a snapshot and served its old chunks (K40). Files are therefore verified only once the replica
has caught up. That was not enough: peers that were still verifying reported the next batch as missing, so it seemed lost. They now name such batches. And a returning replica erased the last copy of the abandoned batches (K35). It now keeps a retained or quarantined chunk that differs from the batch that replaced it, and logs that.

| Rejected | Why |
|---|---|
| Walk the chain at every start | A year is three million files, which take hours on a file server. |
| Check only the certificate's epoch | Rules 3 name none, and two restores of one backup can have the same epoch id. |
| Compare each chunk with its neighbour | A run of abandoned chunks is consistent in itself. |

**Cost.** 52 bytes for each batch, and a sync for each snapshot. The first start after an upgrade, a restore or a rebuild opens every chunk once, and reports serving only then.
A file that replaces a recorded one counts until a read or the scrub opens it, like a corrupt one; it is never served.

**Tests.** `chunks_from_before_a_restore_are_neither_served_nor_copied`, `changed_chunk_is_replaced_although_its_certificate_is_right`, `chunks_of_an_exchanged_archive_do_not_count_until_they_are_verified`, `finds_the_batches_with_the_fewest_copies`,
`replica_verifies_no_chunk_before_it_has_caught_up`, `batch_that_the_peers_have_yet_to_verify_is_not_lost`, `replica_that_missed_a_restore_keeps_the_chunks_of_the_abandoned_batches`.
