# F115: after one lost disk, an abandoned later epoch replaces the restored history

Status: fixed

A model testing the fix of [F83](F83-abandoned-later-epoch.md) found it.

**Symptom.** A first restore ran with clocks an hour ahead. A second, with correct clocks, left out replica 3. All three then started: replica 1 intact, replica 2 on an empty disk, and replica 3 on its old directory,
which `docs/backup.md` says to empty. They served the first restore's history without an error, and a deposit that was confirmed after the second was lost. With correct clocks it survives.

**Cause.** `Report::has_rival_epoch` needs an intact majority in the earlier epoch. Replica 1 alone is none, so the abandoned log is the best log. `check_lost_disks` counts only replica 2.

**Fix.** One intact voter in another restore's epoch now suffices, if a majority cannot show the later epoch. Empty disks count towards that majority, and so do `lost_replicas` and images from before every restore, which had the same effect.
No ordinary start waits for it: a log has an entry of an epoch only after a majority has rejoined in it.

**Cost.** The mirror case, one current replica with one old and one empty disk, waits too. Once the operator has emptied the directory, a majority of the disks is lost, and the start needs `--allow-lost-majority`.

**Test.** `abandoned_epoch_does_not_replace_the_only_remaining_copy_of_the_restored_history`.
