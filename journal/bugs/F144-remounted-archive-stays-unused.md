# F144: an archive that is mounted again stays unused until a restart

Status: fixed

A model testing the fix of [F55](F55-unavailable-or-hung-archive.md) found it. That fix is incomplete.

**Symptom.** The archive hung, and was replaced by the intact one at the same path, while the calls to the old one stayed blocked, as after `umount --lazy` of a dead file server. A FIFO as `owner` stood in for the hard mount.
30 s later, `status` still printed `archive_directory has not answered a call for 10s`. The runbook says "Repair the mount. No restart is needed" (R14, O24). The archived batches count as missing meanwhile, so the
replica copies them into `data_directory`. The control, which ends the blocked calls, passes. It repeated in 2 of 2 runs.

**Cause.** `CallPool::admit_call` (`kairn-storage/src/history/call_pool.rs`) refused every call while any earlier one was overdue, so nothing probed the path again. The thread of `maintain_archive` was blocked in the old mount too.

**Fix.** While a call is overdue, the check sends a read-only probe, at intervals of a quarter of the hang's duration and at least 10 s, until 64 calls are blocked. If one returns, the overdue calls no longer count.
There is still one worker. It begins each listing and move by reading `owner` in the pool, so a hang costs it only a timeout. An abandoned check reads `owner` again before it writes that file.

A hang that began during a listing or a move still blocked the worker. It now makes those calls on another thread, and waits for it without a timeout, until a probe is answered. That thread changes only the archive,
and checks before each rename that it has not been abandoned. Only the worker changes the catalog or removes a local chunk. A rename that was already blocked can still apply late: it deletes no chunk, and
at worst leaves one under another name, which then counts as missing and is copied from a peer.

**Rejected.** A second worker: the blocked one may wake later, and two would then remove local chunks. A timeout for each move or listing would fail on a slow but healthy archive.

**Cost.** Up to 64 blocked threads, and one more for each answered probe. Two thread starts for each listing, and three for each move. If reads work and only writes hang, the 64 are used up in about 20 minutes.

**Tests.** `test_replica_uses_an_archive_that_was_mounted_again` in `tests/regressions`, and `probes_of_a_long_hang_use_a_bounded_number_of_threads` (kairn-storage). For a hang during a move, `test_replica_archives_again_after_a_hang_during_a_move` and `call_that_resumes_after_a_remount_finds_itself_abandoned`.
