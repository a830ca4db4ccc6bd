# F161: a replica that replays an earlier address lets the old machine stop the moved replica

Status: fixed

A model testing the fix of [F122](F122-old-machine-stops-moved-replica.md) found it. That fix is incomplete, beyond its stated limit.

**Symptom.** Replica 3 had moved, and its old machine had started again and waited. Every replica had the newest `network.toml`, and a snapshot after the move. Replica 1 then rebuilt on an empty disk.
The serving replica 3 exited with `knows of a newer process` (R13, R5; `docs/runbooks.md` says that the old machine only waits). It repeated in 4 of 4 runs with 100,000 or more trades between the two addresses, and rarely without trades. The control, without the old machine, passes.
In random sequences of runbook steps it also followed the addition of a replica, and an ordinary restart without a snapshot; that restart stopped three moved replicas of five, and so the network.

**Cause.** `PeerTable::update_directory` (`kairn-replica/src/peer/table.rs`) replaces the address in use whenever the ledger's differs from `registered_address`, also while the replica replays old entries or installs an older snapshot.
`locate_rejoined_peers` runs only once, before that. The next poll goes to the old machine, and the generation in its response is merged and passed on.

**Fix.** Until the directory is current, a replayed address is only recorded. The periodic search changes to it if the peer is silent at the address in use. That search now also covers a peer that answers as rejoining:
it changes to an address at which a rejoined process answers, or, once the directory is current, to the ledger's.

**Rejected.** Always changing to the ledger's address once the directory is current. After a restore on other machines, only `network.toml` has the right one.

**Cost.** A replica that is catching up follows a move about a second later. The limit of F122 remains.

**Test.** `peer_that_replays_the_old_address_does_not_stop_the_moved_replica`.
