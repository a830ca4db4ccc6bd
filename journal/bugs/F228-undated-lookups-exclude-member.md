# F228: look-ups without a date scan the whole backlog, which can exclude a funded member

Status: fixed

A model testing the member API found it. It is the mistake of F193 in other routes. It only delays trades.

**Symptom.** A member had 2,000,000 trades that waited for a defaulter, and its node had one core, as `docs/deployment.md` advises for an ordinary member. 64 threads called `get_trade(id)` without a date, with pauses of 100 ms.
A call took up to 8.7 s. The node missed the funding timeout of 2 s in every batch until the reads ended, so all 15 of its funded trades with a third member rolled, for up to six batches. With the date, a call took at most 0.25 s, and nothing rolled.
With 1,000,000 trades and a timeout of 1 s, five of six trades rolled, in 2 of 2 runs. 64 readers of `/v1/projection` made 4 of 15 trades roll. With 32 readers and 1,000,000 trades, the default timeout sufficed. The host was busy in all runs, also in the controls.
It breaks C9 and C13 for as long as the reads go on.

**Cause.** `find_trade` (`kairn-member/src/api/trades.rs`) calls `search_pending` for every look-up without a date, and for every one that finds nothing. That iterates over all pending trades with the books' read lock.
`/v1/trade` and `/v1/commands` have no limit on concurrency, and the stream's writer, and then the funder, wait for all those readers. `Exposures::compute` (the projection and each withdrawal) and `find_pending` (bulk instructions) scan in the same way.

**Fix.** `MemberNode::scan_books` runs such scans one at a time, and takes its turn before the books' lock. The stream therefore waits for one scan, however many readers there are.

**Cost.** Concurrent look-ups without a date, projections and bulk instructions no longer use several cores.

**Test.** `scans_of_the_books_run_one_at_a_time` (kairn-member). No test asserts the time; the finder's script passes with the fix.
