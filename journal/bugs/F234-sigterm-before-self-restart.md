# F234: a replica that waits to restart itself loses SIGTERM

Status: fixed

A model testing stops of replicas found it, from an earlier lead.

**Symptom.** A replica found a damaged snapshot, and logged `restarting to rebuild this replica's state`. It got SIGTERM then, executed itself again, and kept running. `run_process` is documented to run until SIGTERM or SIGINT, and each runbook's "stop the replica" relies on it.
The delay is 250 ms at the first restart, and doubles up to 32 s. Under systemd, SIGKILL follows after 20 s; by hand, the operator may move the `data` of a process that still runs. Nothing is lost.
It repeated in 2 of 2 runs. The control, with SIGTERM before the decision to restart, exits.

**Cause.** `run_process` (`kairn-replica/src/process.rs`) sleeps and calls `exec` while tokio's handlers are still installed, and never reads the `shutdown` token again. By the code, a signal during `consensus.shutdown()` is lost too.

**Fix.** The delay ends at a signal, and the process then exits instead of executing itself. A signal between the end of the delay and `exec` can still be lost: 3 of over 100 that were aimed at it were.

**Test.** `tests/regressions/consensus/test_sigterm_before_restart.py`.
