# F197: after a restore on other machines, a waiting old machine blocks a restart of all replicas

Status: fixed

A model testing the fixes of [F122](F122-old-machine-stops-moved-replica.md) and [F161](F161-replayed-address-stops-moved-replica.md) found it. They are incomplete.

**Symptom.** A backup whose snapshot had an address of replica 3 was restored on three other machines. `add-replica` corrected every address, and every replica had the new `network.toml`. The old machine of replica 3 booted, and waited.
All three replicas then restarted, before their next snapshot, which the restore's pause delays. None served: 1 and 2 reported `replicas [3] do not answer`, and 3 reported `replicas [1, 2] do not answer`, although all ran and were reachable.
They served only once the old machine was stopped, and no message names it. `docs/runbooks.md` says that such a process only "waits", and `docs/backup.md` that "a starting replica tries both" addresses (O4, R13, R14).
This exceeds the limit of F122, in which the moved process exits and its next start succeeds. Nothing is lost. It repeated in 4 of 4 runs. The control, without the old machine, passes.

**Cause.** The first `PeerTable::update_directory` (`kairn-replica/src/peer/table.rs`) takes the snapshot's address. The old process answers `Health` there as rejoining, and `locate_missing_peers` leaves it only for a process that has rejoined;
after a restart of all replicas there is none. It calls its peers' old addresses, so it cannot verify them, and its reports do not count. The peers in turn verify the moved process at the old address. The first start after the restore is blocked in the same way.

**Fix.** If a rejoining process has given a starting replica no report that counts for 3 s, the replica changes to the address in its `network.toml`, provided that a process answers there.

**Rejected.** Changing to any other address: two peers could alternate indefinitely, and could leave the moved replica for its old machine. Changing without the 3 s: an outdated file would then break a start that works.

**Limit.** An old process that has run since before the restore counts as rejoined, and is not left. Step 1 of the runbook stops it.

**Cost.** Such a start takes about 4 s.

**Test.** `test_waiting_old_machine_does_not_block_a_start_of_all_replicas`.
