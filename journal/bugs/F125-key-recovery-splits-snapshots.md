# F125: after `key recover`, a replica that was once restarted is outvoted, and exits

Status: fixed

A model testing the ledger's rules 5 found it. The fix of [F43](F43-carried-chain-never-settles.md) (7c5820f) caused it.

**Symptom.** One trade rolled and later settled. One of three replicas was restarted with SIGTERM, and served again. A member then ran `kairn key recover`.
At the next snapshot that replica logged `this replica's state differs from the majority's: for Snapshot(..)`. It restarted itself eight times, was outvoted each time, and exited after about 65 s.
Every replica that has loaded a snapshot since the last batch that carried a backlog is on one side, and the others are on the other side. So with five replicas, two can be lost at once.
If the restarted ones are the majority, the others should be outvoted once and then agree (not run). Any member can cause it, with a documented runbook and no fault.
It breaks C37 and B12 (every replica has the same state), R4 (a rebuild repairs the replica) and O18. It showed in 4 of 4 runs, and not without the restart.

**Cause.** `WaitingTrades::record_account_change` (`kairn-netting/src/waiting/mod.rs`) returns early if `members` is too short for the member, and otherwise always adds `(member, CASH)` to `cover_changes`, which is a section of the snapshot.
The length of `members` is not in the snapshot. `resolve_carrying_batch` extends it to all members, whereas `Settlement::read_snapshot` extends it only to the highest member with a waiting trade or a changed queue.
`revoke_authorisations` calls the function for `RecoverKey`, and for every member at `BeginEpoch`, so a lost majority should be able to split the replicas too (not run). The entry stays until a batch carries a backlog.
A rebuild loads the same snapshot, and computes the same wrong state again.

**Fix.** A member without waiting purchases adds no cash position. The ledger's fuzz test, whose twin keeps restarting from its own snapshots, had never run rules 5. It does now, and found this in its second seed. 1,500 seeds pass with the fix.

**Test.** `random_entries_keep_every_promise_across_restores_under_rules_5` (kairn-ledger), and `test_restarted_replica_agrees_after_a_key_recovery`.
