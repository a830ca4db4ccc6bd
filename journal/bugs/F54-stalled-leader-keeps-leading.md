# F54: a leader that could not work was never replaced

Status: fixed

Two models, testing the replicas and the libraries' assumptions, found three cases: a leader that accepted no connection, one whose large packets were dropped, and one whose standard error was not read.

**Cause.** Only heartbeats decided whether a leader worked. The log was written on the threads that settle.

**Fix.** A leader checks itself over ten election timeouts (`watchdog.rs`). It hands over if no majority has called it, if its commit index stood still while its appends to a majority failed,
or if a stage stood still behind a majority. It does so only if the other voters that answer are a majority. The log has its own thread and a bounded queue.

**Rejected.** A plain timeout on the commit index: a large entry on a slow link would depose one leader after another. A queue that no caller waits for: it loses the last lines before an abort.

**Cost.** Such a fault lasts 5 to 11 s, or until a transfer times out. Beyond 1 MiB, unread log lines are dropped and counted.

**Tests.** `stalled_leaders.rs` in the consensus tests, which also has a slow link and an idle leader, and `replica_serves_although_its_log_is_not_read`.
On whole replicas, `leader_keeps_leading_through_a_minute_of_overload` and `leader_keeps_leading_through_a_close_of_half_a_minute` show that a healthy leader stays.
