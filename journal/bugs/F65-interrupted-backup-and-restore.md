# An interrupted first backup or restore could not be repeated

Status: fixed

A model testing the operator's tools found it, and that a damaged `manifest` or `network` failed every later backup.

**Causes.** The temporary file of the first write made the directory count as not empty. A restore removed its marker before it stored `--allow-lost-majority`. Both damaged files were errors.

**Fix.** That temporary file is ignored. The permission is part of the restore, whose marker then becomes `restore-finished`, and allows a repeat until a replica starts. With a damaged `manifest`, the intact chunks
must be the replica's history. With a damaged `network`, the manifest must be continued. If both are damaged, the directory is still refused: nothing shows that it is a backup.

**Tests.** `a_repeat_completes_an_interrupted_backup_and_silently_replaces_damaged_files`, `a_restore_can_be_repeated_until_the_replica_starts`.
