# F112: on an old disk, a restart drops a funding stop that the node took during an outage

Status: open

A model testing the fix of [F59](bug-F59-start-during-outage.md) found it.

**Symptom.** A node started on an old copy of its directory, and could not reach the cluster. `funding stop` said that it would answer no funding call. After a restart, still during the outage,
it paid for the next trade. It needs a `funding resume` in a node epoch after that of the copy. Without the restart, or on the current disk, the stop holds.

**Cause.** `EarlyStop::request_stop` stores the first sequence after the node epoch in `last-run`, which is out of date on an old disk. The earlier resumption has a higher sequence, so it
counts as a later one, and lifts the stop.

**Proposed fix.** Store `u64::MAX`, as for a directory without `last-run`. A copy that is taken while the file exists could then bring back a lifted stop, which is visible and pays nothing.
To keep that promise too, store the stop's time, and compare it with the batch time of the last resumption.

**Test.** `test_stop_during_an_outage_survives_a_restart_on_an_old_disk` in `tests/known_issues/test_early_stop.py` is expected to fail.
