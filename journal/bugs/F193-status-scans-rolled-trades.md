# F193: each read of the status scans all rolled trades, which can exclude a funded member

Status: fixed

A model testing the fix of [F175](F175-no-shortfall-when-both-are-short.md) found it. That fix caused it. It only delays trades.

**Symptom.** A defaulter's 2,400,000 trades with a funded member rolled. At that member, `/v1/status`, `/metrics` and `/v1/pending?limit=1` each took 86 to 118 ms, against 2 to 3 ms before the fix.
With the node on two cores, and 96 clients that read the status with pauses of 100 ms, a read took up to 7.3 s. The node missed the funding timeout of 2 s in 4 of 4 batches, so its trades with a third member rolled.
With 32 clients a read took up to 2.7 s, and the trades settled. With 1,000,000 trades and a timeout of 500 ms, 64 clients were enough.
It breaks C9 and C13 for as long as the reads go on, and showed in 2 of 2 runs. Both pass with a build from before the fix, and the second with one rolled trade.

**Cause.** `list_shortfalls` (`kairn-member/src/api/shortfalls.rs`) returned at once if the books had no shortfall. It now iterates over every rolled trade in that case, also if all wait for a counterparty.
`update_node_problems` (`api/problems.rs`) and the metrics (`api/monitoring.rs`) call it on the async runtime, with the books' read lock and no limit on concurrency. The stream's writer waits for all those readers.

**Fix.** The read scans only in two cases: the books have no shortfall although their running net has a trade that waits for the member's cover, which is F175's case; or they have one before rules 4, which is F151's.

**Cost.** Those two cases still scan on each read.

[F211](F211-shortfall-ignores-later-withholding.md) replaced that with one cached scan, outside the books' lock.

**Test.** `version_changes_only_with_the_inputs_of_the_shortfalls` (kairn-member) covers the cache's key. No test asserts the time; the finder's script passes with the fix.
