# F144: an archive that is mounted again stays unused until a restart

Status: open

A model testing the fix of [F55](bug-F55-unavailable-or-hung-archive.md) found it. That fix is incomplete.

**Symptom.** The archive hung, and was replaced by the intact one at the same path, while the calls to the old one stayed blocked, as after `umount --lazy` of a dead file server. A FIFO as `owner` stood in for the hard mount.
30 s later, `status` still printed `archive_directory has not answered a call for 10s`. The runbook says "Repair the mount. No restart is needed" (R14, O24). The archived batches count as missing meanwhile, so the
replica copies them into `data_directory`. The control, which ends the blocked calls, passes. It repeated in 2 of 2 runs.

**Cause.** `CallPool::admit_call` (`kairn-storage/src/history/call_pool.rs`) refuses every call while any earlier one is overdue, so nothing probes the path again. The thread of `maintain_archive` is blocked in the old mount too.

**Proposed fix.** Admit one probe a minute while fewer than `MAX_RUNNING_CALLS` are blocked, forget the overdue calls once a probe succeeds, and start a new worker. That was not built: the blocked worker may wake later, and two would then move chunks. No history is lost meanwhile, and a restart ends the fault.

**Test.** `test_replica_uses_an_archive_that_was_mounted_again` in `tests/known_issues` is expected to fail.
