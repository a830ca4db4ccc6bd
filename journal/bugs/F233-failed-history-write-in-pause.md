# F233: after a failed history write in a pause, a replica neither exits nor recovers

Status: fixed

A model testing disk errors found it, from an earlier lead.

**Symptom.** A replica started during a pause, and caught up with the log. One creation of a history file then failed with ENOSPC, and the disk had space again. The replica logged `worker failed`, kept running, and stayed unready with
`writing the history through batch N`, which names no error. It breaks R10 and R14. It exited only at the next log entry, here `kairn operator resume`, so a replica with a long-past error fails at the moment that settlement resumes.
It repeated in 3 of 3 runs in which the error came after the replay. If an entry follows the error, the replica exits at once. The control, without the error, serves.

**Cause.** `BackgroundWorker::spawn` (`kairn-storage/src/background.rs`) ends the worker after an error, and leaves it to the `FailureLatch` to tell the next caller. During a pause nothing appends, so nobody checks the latch. The worker of the trade index has the same structure.

**Fix.** `monitor_health` checks both latches in each round, and the replica stops with the write's error.

**Test.** `tests/regressions/storage/test_failed_history_write.py`. It covers the history, and not the trade index.
