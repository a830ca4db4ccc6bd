# F98: two disks from before a restore replaced the restored history

Status: fixed

A model testing the first fix of F83 found it. Replica 3 had missed a restore, and replica 2 booted from an image that preceded it. The only current replica stopped, and a confirmed withdrawal was undone.

**Cause.** That fix took a majority in an earlier epoch as proof of a later restore. Old disks give the same reports.

**Fix.** At first, epoch 0 counted as no evidence, which let in [the disk of a rehearsal](F160-rehearsal-disk-replaces-history.md). No report shows which history is the real one, so the replicas wait for the operator, and choose neither.

**Rejected.** Sending each log's list of epochs. It would spare that wait only if the old disks' epoch is an ancestor, and two restores of one backup stay ambiguous.

**Cost.** A majority of old disks from an earlier restore's epoch waits until they are emptied; see [F115](F115-abandoned-epoch-after-lost-disk.md).

**Test.** `two_disks_from_before_a_restore_do_not_replace_the_restored_history`.
