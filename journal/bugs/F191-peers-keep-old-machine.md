# F191: peers that restart after a move keep the old machine as the replica

Status: fixed

A model testing the fix of [F161](F161-replayed-address-stops-moved-replica.md) found it. By the code it is a regression of that fix; 0.5.0 passes the test.

**Symptom.** Replica 3 had an address in the snapshot, as every added or moved replica has. `add-replica` gave it a new one, and replicas 1 and 2 restarted one at a time with the newest `network.toml`, before the next snapshot.
The process on the old machine still ran, or had started again and waited. Both peers took it for replica 3, and it voted and served. The moved replica then waited indefinitely with `replicas [1, 2] do not answer`, and `kairn status` showed replica 3 as
rejoining. `docs/runbooks.md` says that the old process "is refused, and exits", or "waits, because the others no longer call that address" (R5, R14). Nothing is lost, but the machine that was to be retired
keeps receiving every trade, and no message names the cause. This exceeds the limit of F122, in which another start of the moved replica succeeds.
Each case repeated in every run (3 and 2). The control, without the restarts, passes.

**Cause.** `PeerTable::update_directory` (`kairn-replica/src/peer/table.rs`) only records a replayed address, and a restarting replica replays the move. `locate_missing_peers` never leaves a process that has rejoined
(`Some(report) if has_rejoined(report) => None`), also once the directory is current. The moved replica cannot rejoin, because its generation is verified at the address in use.
Repeating `add-replica` changes nothing either, because `registered_address` already has that value.

**Fix.** Once the directory is current, a replica leaves even a rejoined process for the ledger's address, if its `network.toml` has that address too, and a process answers there.

**Cost.** A peer whose file was not updated, against the runbook, still keeps the old machine until that stops.

**Test.** `test_peers_change_to_the_address_in_the_ledger`.
