# F246: a running peer changes to a waiting old machine, and blocks the restart of one replica

Status: fixed

A model testing the fix of [F197](F197-old-machine-blocks-restart.md) found it. That fix is incomplete.

**Symptom.** A backup was restored on two other machines, with the third replica in `lost_replicas`. The ledger still had the old address of replica 3, and its old machine had booted and waited. The new replica 3 was down for 3 s, and started again.
It then waited indefinitely with `replicas [1] do not answer`, and no majority served (R13, R14, O3), so the operator could not correct the address either. No message names the old machine. Nothing is lost.
It repeated in 3 of 3 runs. The control, without the old machine, passes.

**Cause.** While replica 3 is down, replica 1 finds the old process with `Search::Any` (`locate_missing_peers` in `kairn-replica/src/peer/table.rs`). Both processes of replica 3 are then rejoining, so only `Search::RejoinedOrConfigured` could leave the old one.
That needs `is_waiting_for_report` (`kairn-consensus/src/handle.rs`), which is false for a replica that has rejoined, even after it has lost its majority.

The same `Search::Any` takes the old machine after an ordinary move, on a peer that has not restarted and so still has the earlier `network.toml` in memory. With replica 2 and the moved replica 3 down for 3 s, the old process took part again in 6 of 6 runs, and in 2 the moved one exited.
That is the limit in [F122](F122-old-machine-stops-moved-replica.md), but `docs/runbooks.md` says that the old process "waits".

**Fix.** A replica remembers the address at which each peer last answered as one that has rejoined. While it does not serve, it leaves a rejoining process for whichever answers there. It forgets that address when the ledger moves the peer,
and when it changes to the file's address as in F197, so that no two searches undo each other. The search thus only returns to an address that it left while the peer was down.

**Rejected.** Returning to the file's address after 3 s without a majority: a peer that has not restarted since a move has the old file in memory, and would leave the moved replica for its old machine.
Never leaving such an address for a rejoining process: a replica that has missed a move, and needs the moved one for a majority, would not find it.

**Limit.** F122's limit remains: an old process that gets floors while the moved one is down takes part, and the moved one may then exit. While a majority serves, the replicas use the ledger's address, so the operator must correct it after a restore.

**Test.** `test_waiting_old_machine_does_not_block_the_restart_of_one_replica`.
