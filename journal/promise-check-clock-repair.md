# The promise check rewound the clock too early

`tools/promise_check --seed 41` failed on a loaded machine: after `skew_majority_clocks`, today's trades stayed rejected for good.

**Cause.** The fault corrected three clocks, slept for 2.5 s, and ran `rewind-clock` and `resume`. A corrected clock shows after up to 2 s, and the majority's estimate follows after up to two polls, 1 s more.
Batch 100 had the close 2027-02-09 00:33:01.509, after the pause had begun, and batch 101 the right date. So, by the logs' times, batch 100 froze at the resumption with the wrong time, and used up the rewind.

**The check was wrong.** Step 2 of the runbook says to wait until `kairn_replica_clock_skew_seconds` is near 0 on every replica, and the sleep stood in for that. The fault now reads that metric from each replica's console.
No limit, seed, workload or verdict changed. The runbook now says what to do if the step was skipped.
