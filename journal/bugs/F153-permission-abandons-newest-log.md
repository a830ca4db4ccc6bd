# F153: with the permission to lose a majority, a damaged snapshot costs the newest log

Status: fixed

A model testing the fix of [F5](F5-damage-abandons-log.md) found it. That fix is incomplete.

**Symptom.** Two of three disks were lost, and the survivor's snapshot was damaged. By "A lost majority", the backup was restored on the other two, and all got `--allow-lost-majority`. The survivor abandoned its intact log, although
both peers had the very snapshot from which it continues. The replicas continued from the backup, and a confirmed deposit in that log was lost. `docs/backup.md` says that they continue from the newest log (O5).
It repeated in 2 of 2 runs. The control, with an intact snapshot, keeps the deposit. It takes two faults, but with the default intervals a backup usually has the survivor's snapshot.

**Cause.** `is_snapshot_needed` (`kairn-consensus/src/backup.rs`) is false whenever the permission exists, so `SnapshotReplacement::fetch_state` asks no peer.

**Fix.** With the permission it asks its peers too. It abandons the log only if a majority has rejoined without it, or if every peer outside `lost_replicas` has answered, and has no snapshot from which the log continues.
A failed download is no such answer. Peers that are still rejoining are no majority here, because they may be on an old backup while another has the right snapshot.

**Rejected.** A timeout. The survivor has nothing to restore, so it naturally starts first, perhaps hours before the others.

**Cost.** A waiting replica answers nobody. If two wait, and no third has a usable snapshot, the operator must move one's `data` away.

**Test.** `survivor_with_a_damaged_snapshot_keeps_its_log_until_every_peer_has_answered`.
