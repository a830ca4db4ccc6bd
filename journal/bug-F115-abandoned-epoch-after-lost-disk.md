# F115: after one lost disk, an abandoned later epoch replaces the restored history

Status: open

A model testing the fix of [F83](bug-F83-abandoned-later-epoch.md) found it.

**Symptom.** A first restore ran with clocks an hour ahead. A second, with correct clocks, left out replica 3. All three then started: replica 1 intact, replica 2 on an empty disk, and replica 3 on its old directory,
which `docs/backup.md` says to empty. They served the first restore's history without an error, and a deposit that was confirmed after the second was lost. With correct clocks it survives.

**Cause.** `Report::has_rival_epoch` needs an intact majority in the earlier epoch. Replica 1 alone is none, so the abandoned log is the best log. `check_lost_disks` counts only replica 2.

**Proposed fix.** Wait with `RivalEpochs` also if at least one intact voter is in the earlier epoch, and those and the lost disks together are a majority. The mirror case, one current replica with one old and one empty disk, then waits too.

**Test.** `test_abandoned_epoch_does_not_replace_the_restored_history_after_a_lost_disk` in `tests/known_issues/test_abandoned_epoch.py` is expected to fail. It needs libfaketime.
