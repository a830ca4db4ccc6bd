# F256: an abandoned chunk that ends at the snapshot's index still blocks the backups after a restore

Status: fixed

A model testing the fix of [F217](F217-interrupted-backup-blocks-later-ones.md) found it. That fix is incomplete.

**Symptom.** A backup was interrupted, the previous one was restored, and backups continued in the same directory. After some successful runs, one failed with `the history of batch 654: b/history has another history; after a restore, back up into a new directory`,
although the restore had abandoned no part of any finished backup (O2). By the code, every later run fails too. Nothing is lost. The runbook's last step asks for a new directory, which avoids it.
It showed in 2 of 4 random runs that killed real backups, and in 3 of 3 runs of the test. The control, without the interrupted run, passes.

**Cause.** `find_last_chunk` (`kairn-replica/src/backup/directory.rs`) identifies the snapshot's batch as the *last* chunk whose `through_index` equals the snapshot's index. A restore adds a few entries, so a chunk of the abandoned history with a later batch id often ends there too:
here the snapshot was of batch 653 at index 2736, and the abandoned chunk 654 was left from the interrupted run. That chunk is then protected.

**Fix.** Each finished run removes the chunks after its snapshot's batch. No backup needs them, and the first run after a restore therefore removes those of the abandoned history.

**Test.** `test_chunks_of_an_abandoned_history_do_not_block_later_backups` also checks that those chunks are gone after that run.
