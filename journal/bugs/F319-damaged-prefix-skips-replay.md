# F319: damage that the snapshot covers keeps a survivor from replaying its log

Status: fixed

A model testing the fix of [F276](F276-surviving-membership-lags-ledger.md) found it. That fix is incomplete. It is minor, and no regression: before it, no such recovery worked. Nothing is lost.

**Symptom.** As in F276, the ledger had the replicas 1, 2 and 4, Raft had the voters 1, 2 and 3, and replicas 2 and 4 followed "A lost majority". One byte of an early log record of replica 2 was flipped, before its snapshot.
`docs/storage.md` says that such damage "is purged on open". Replica 2 did not replay its log, and gave no reason. Both replicas logged `lost_replicas leaves no majority of this log's voters`, spent their permissions, and never served (O5).
Repeating the runbook succeeds, but no message suggests it. It repeated in 3 of 3 runs. The control, without the damage, passes.

**Cause.** `LogTail::open_without_majority` (`kairn-consensus/src/backup.rs`) calls `Disk::inspect`, which opens the log "as if a snapshot stood at its start", and returns `None` for any corruption. Only `Disk::open`, later, gets the snapshot's log id and purges the damage.

**Fix.** `Disk::inspect` takes the log id of the snapshot with which the replica starts, and so purges exactly what `Disk::open` purged a moment later. A damaged record after the snapshot still purges nothing.
The two other callers run without a snapshot, or with a peer's that is not verified yet, so they pass none.

**Cost.** None.

**Test.** `tests/regressions/storage/test_damaged_prefix_skips_replay.py`.
