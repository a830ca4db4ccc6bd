# F122: a moved replica's old machine still stops the process that serves

Status: fixed

A model testing the fix of [F99](F99-old-machine-stops-serving-process.md) found it. That fix is incomplete, and 0.5.0 had no such exit.

**Symptom.** `docs/runbooks.md` says that a process which starts on the old machine later "waits" (R13). In two cases the serving process exits with `knows of a newer process of this replica`.

1. Two replicas have moved, as after the loss of a site, and both old machines boot. Both serving processes exit within 200 ms. With three replicas the network stops; with five it has no spare one.
2. One old machine waits, and another replica restarts, with the newest `network.toml`, from a snapshot that has the old address. That is any restart within ten minutes of the move of an added replica, or during a pause.

Each repeated in 2 of 2 runs. The controls, with one old machine and with none, pass.

**Cause.** `authorize_rejoin` (`kairn-consensus/src/service.rs`) calls `Fence::remove_new_generation`, which removes only the *sender's own* generation. `Generations::merge` takes every other entry.
In case 1 the old machines verify each other at their old addresses, and each passes the other's generation on. In case 2 the restarting peer does that, because `PeerTable::update_directory` prefers the snapshot's address.

**Fix.** Of a poll or a request for floors, a replica takes only the caller's own generation. Responses still carry the whole vector, so a replica that has forgotten it learns it in Rejoin; the model checks that.
Before consensus starts, a replica whose file and snapshot disagree on a peer's address takes the file's if a process that has rejoined answers there.

**Rejected.** Always preferring the file, which has the same fault if the file is the older of the two. Passing on no generation that was verified before the directory was current: after a restart of all replicas, that is every generation.

**Limit.** A peer can still take the old machine for the replica if neither its file nor its snapshot has the move, or if the moved replica is itself rejoining. The moved process may then exit, and must be started again. No data is at risk.

**Cost.** A start takes up to 1 s longer if the file lists an outdated address that does not answer.

**Tests.** `two_old_machines_do_not_stop_the_moved_replicas` and `peer_whose_snapshot_has_the_old_address_does_not_stop_the_moved_replica`.
