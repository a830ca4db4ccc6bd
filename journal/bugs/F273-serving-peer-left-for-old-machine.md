# F273: a replica that begins to serve leaves its serving peer for a waiting old machine

Status: fixed

A model testing the fix of [F246](F246-running-peer-keeps-old-machine.md) found it. That fix is incomplete.

**Symptom.** As in F246, a backup was restored on two other machines, with the third replica in `lost_replicas`, and the ledger still had the old address of replica 3. But the old machine was already waiting when the restored replicas started.
Both served. Within 500 ms, replica 1 changed to the old machine, although the new replica 3 was the leader and answered. No message shows a problem. The new replica 3 was then restarted at once, and waited with `replicas [1] do not answer`.
No majority served again (R13, R14, O3), so the operator could not correct the address. Nothing is lost. It also showed after a later restart of both replicas. It is no regression: the release from before F197's fix does not start in this order.
It repeated in 8 of 8 runs. The control, in which the old machine starts 2 s after the others serve, passed 3 of 3 times.

**Cause.** `locate_missing_peers` (`kairn-replica/src/peer/table.rs`) combines the current `is_directory_current` with a health report that is up to 500 ms old. Replica 1 has just begun to serve, and its last report of replica 3 is from when that one
was rejoining, so the match takes `Search::Any`, and finds the old process at the ledger's address. `record_health` has never seen replica 3 as rejoined, so `rejoined_address` is `None`, and `Search::Rejoined` has no address to return to.
While replica 1 serves, `list_other_endpoints` omits the file's address, so it does not return meanwhile either.

**Fix.** Before a search changes to a rejoining process, it polls the address in use again if that answered the last poll, and stays if the peer has rejoined there. That is what a current report would have decided.
The fix of [F283](F283-old-machine-stops-paused-replica.md) also keeps a replica from an old machine that has its former disk, whatever the timing.

**Rejected.** Setting `rejoined_address` for every peer that answers when this replica begins to serve: that process may be the old machine.

**Limit.** If the old machine's disk is empty, and the restored process stops within 500 ms of its first rejoin, its peer may still keep the old machine until it restarts.

**Tests.** `peer_that_has_rejoined_since_the_last_poll_is_not_left_for_its_old_machine` injects the outdated report. `test_old_machine_that_waits_during_the_restore_does_not_block_a_restart` has the original race,
which showed in only 1 of 8 runs without the fix on a heavily loaded machine.
