# F273: a replica that begins to serve leaves its serving peer for a waiting old machine

Status: open

A model testing the fix of [F246](bug-F246-running-peer-keeps-old-machine.md) found it. That fix is incomplete.

**Symptom.** As in F246, a backup was restored on two other machines, with the third replica in `lost_replicas`, and the ledger still had the old address of replica 3. But the old machine was already waiting when the restored replicas started.
Both served. Within 500 ms, replica 1 changed to the old machine, although the new replica 3 was the leader and answered. No message shows a problem. The new replica 3 was then restarted at once, and waited with `replicas [1] do not answer`.
No majority served again (R13, R14, O3), so the operator could not correct the address. Nothing is lost. It also showed after a later restart of both replicas. It is no regression: the release from before F197's fix does not start in this order.
It repeated in 8 of 8 runs. The control, in which the old machine starts 2 s after the others serve, passed 3 of 3 times.

**Cause.** `locate_missing_peers` (`kairn-replica/src/peer/table.rs`) combines the current `is_directory_current` with a health report that is up to 500 ms old. Replica 1 has just begun to serve, and its last report of replica 3 is from when that one
was rejoining, so the match takes `Search::Any`, and finds the old process at the ledger's address. `record_health` has never seen replica 3 as rejoined, so `rejoined_address` is `None`, and `Search::Rejoined` has no address to return to.
While replica 1 serves, `list_other_endpoints` omits the file's address, so it does not return meanwhile either.

**Proposed fix.** Before a search leaves an address, probe that address too, and stay if a process that has rejoined answers there (recording `rejoined_address`), unless `has_missed_move`. A peer that dies before any health poll has seen it rejoined leaves
the same state, so also set `rejoined_address` to the address in use for each peer that answers at the moment when this replica begins to serve.

**Why it is open.** It was found shortly before the release, and the proposed fix has not been tried. Earlier changes to the search for peers caused regressions, and no time remained to test another.
It loses nothing, and needs a replica from before the restore that still runs, although step 1 of "A restore" stops every replica.

**Test.** `test_old_machine_that_waits_during_the_restore_does_not_block_a_restart`, a race that showed in every run.
