# F144: an archive that is mounted again stays unused until a restart

Status: open, for a hang that begins during a listing or a move

A model testing the fix of [F55](bug-F55-unavailable-or-hung-archive.md) found it. That fix is incomplete.

**Symptom.** The archive hung, and was replaced by the intact one at the same path, while the calls to the old one stayed blocked, as after `umount --lazy` of a dead file server. A FIFO as `owner` stood in for the hard mount.
30 s later, `status` still printed `archive_directory has not answered a call for 10s`. The runbook says "Repair the mount. No restart is needed" (R14, O24). The archived batches count as missing meanwhile, so the
replica copies them into `data_directory`. The control, which ends the blocked calls, passes. It repeated in 2 of 2 runs.

**Cause.** `CallPool::admit_call` (`kairn-storage/src/history/call_pool.rs`) refused every call while any earlier one was overdue, so nothing probed the path again. The thread of `maintain_archive` was blocked in the old mount too.

**Fix.** While a call is overdue, the check sends a read-only probe, at intervals of a quarter of the hang's duration and at least 10 s, until 64 calls are blocked. If one returns, the overdue calls no longer count.
There is still one worker. It begins each listing and move by reading `owner` in the pool, so a hang costs it only a timeout. An abandoned check reads `owner` again before it writes that file.

**Rejected.** A second worker: the blocked one may wake later, and two would then move chunks. So a hang that begins during a listing or a move, and never ends, still needs a restart. No history is lost meanwhile.

**Cost.** Up to 64 blocked threads, and a thread start for each listing and two for each move. If reads work and only writes hang, the 64 are used up in about 20 minutes.

**Tests.** `test_replica_uses_an_archive_that_was_mounted_again` in `tests/regressions`, and `probes_of_a_long_hang_use_a_bounded_number_of_threads` (kairn-storage). `test_replica_archives_again_after_a_hang_during_a_move` is expected to fail.
