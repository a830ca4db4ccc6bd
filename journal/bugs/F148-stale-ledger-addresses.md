# F148: stale addresses in the ledger cannot be corrected

Status: fixed

A model testing the fix of [F49](F49-moved-replica-blocks-restart.md) found it. That fix lets replicas find each other, but no client.

**Symptom.** Each replica had its address in the ledger, as it has after an addition, a replacement or a move. The backup was restored on other machines, with a `network.toml` of their addresses (O3). The replicas rejoined.
`kairn status` printed "no majority of the 3 replicas is serving", with the old addresses. `kairn backup` failed, and a rebuilt member node kept waiting for the cluster. `add-replica --force`, the only way to correct an address,
failed with "the network is unavailable", although `operator resume` worked. It repeated in 3 of 3 runs. The control, with one stale address, passes.

`docs/backup.md` advises host names, but names no way out. A network of one replica gets into the same state from one mistyped `add-replica --id 1 --address`, without `--force`; 0.5.0 does too.

**Cause.** `ServerSet::update_replicas` (`kairn-client/src/server_set.rs`) replaces the address at which a replica has just answered with the ledger's. `add-replica` reads the directory for its guards, and so loses every replica before it sends.

**Fix.** If the two addresses differ, the client keeps the file's while the replica answers a linearizable read there (`kairn-client/src/addresses.rs`). It goes back to it if the ledger's fails.
It does not leave the file's address for one that is in another history epoch, so the client of a [restored copy](F126-restore-drill-stops-network.md) stays with the copy. `status` and `export-network` show the ledger's addresses.

**Rejected.** The ledger's address first, with the file's as a fallback: `add-replica` on a copy would then change the running network.

**Cost.** A client whose file is stale probes the old address once, for up to 1 s.

**Limit.** A copy's client still uses the ledger's address of a gateway, or of a replica that its file lacks, so the runbook still asks for an isolated network.
A replica that serves uses the ledger's addresses too. In one of about twenty runs the leader therefore reached only one follower until the other's address was corrected.

**Tests.** `tests/regressions/consensus/test_stale_ledger_addresses.py`.
