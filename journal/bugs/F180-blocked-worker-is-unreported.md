# F180: after a remount, a replica that archives nothing reports no error

Status: fixed

A model testing the fix of [F144](F144-remounted-archive-stays-unused.md) found it. That fix caused it.

**Symptom.** The archive began to hang during a move, and was mounted again while the old calls stayed blocked. That this needs a restart is the open part of F144. But the error also disappeared: the log said
`checking the history directories no longer fails`, `archive_error` was null, and `status` exited with 0 (R14, O24). No chunk is archived again, so `data_directory` fills up, and the replica keeps treating the archived batches as missing.
The runbook says "No restart is needed", and nothing tells the operator that this is the exception. By the earlier code, the error stayed until the restart. It repeated in 4 of 4 runs. A hang between two moves recovers.

**Cause.** `Catalog::check_archive` (`kairn-storage/src/history/archive.rs`) succeeded once a probe has abandoned the overdue calls. `maintain_archive` (`kairn-replica/src/durability/archive.rs`) sets `archive_error` only after a round, so a blocked
worker reported nothing.

**Fix.** A check that times out sets a flag, which the worker's next read of `owner` clears. While the flag is set, `archive_error` says to restart the replica if that lasts. The runbook has that row.

**Rejected.** A timeout for each move or listing would report a slow but healthy archive.

**Cost.** After a repair, the error can stay for one more round of the worker.

**Test.** `test_replica_archives_again_or_reports_an_error` in `tests/regressions`.
