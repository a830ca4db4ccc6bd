# F217: a chunk of an interrupted backup blocks the backups after a restore

Status: fixed

A model testing restores suspected it, and the model that fixed it reproduced it, with a copy of the chunks that an interrupted run leaves.

**Symptom.** The network was restored from a backup directory in which a later run had been interrupted. The next run into that directory succeeded. Once a snapshot covered a new batch, every run failed with `has another history` (O2).
The backup in the directory stayed intact. The runbook's new directory avoids it.

**Cause.** `create_backup` protected every chunk up to the previous backup's last *settled* batch. A backup needs only those up to its snapshot, so a chunk of the abandoned history was protected as soon as the log had passed its batch.

**Fix.** Only the chunks up to the one that ends at the previous snapshot's index are protected. If that chunk is damaged, the earlier bound applies. A fork within the log is still found by the replay, before any chunk is written.

**Test.** `test_chunks_of_an_abandoned_history_do_not_block_later_backups`.
