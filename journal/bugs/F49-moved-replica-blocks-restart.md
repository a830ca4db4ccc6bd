# F49: a restart never ended after a replica had moved

Status: fixed

Two models, testing the replicas and the operator's tools, found it. After a documented move, or during a replacement, all replicas ran and none served.

**Cause.** The address in the snapshot overrode that in `network.toml`, and the newer one was in the log, which is applied only after Rejoin. During a replacement, the exported
file lacked a replica that still voted.

**Fix.** When a peer is silent, a replica that is not serving probes the other addresses that the ledger, the file and the peers know, and takes one at which the pinned key answers.
A serving replica returns only to the ledger's. A replaced replica no longer votes when the command returns (F28).

**Rejected.** Preferring the file, which breaks a replica with an old one. Rotating on each failure, which leaves a slow link's working address.

**Cost.** Such a start takes about a second longer.

**Test.** `restart_finds_a_replica_that_has_moved_since_the_last_snapshot`.
