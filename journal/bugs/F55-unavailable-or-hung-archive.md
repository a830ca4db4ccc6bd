# An unavailable archive ended a replica, and a hung one stopped settlement

Status: fixed

Models testing the replicas and stored data found it. A replica exited at its start or after a snapshot's download. A hung mount was not reported, blocked another replica's repair, and on a majority took all 16 blocking threads.

**Cause.** Opening and resetting the history needed the archive. Any thread read it directly, some under the catalog's lock. A comparison of copies ended at the first peer that did not answer.

**Fix.** Readers call the archive through at most eight threads of their own, and no call starts while one is 10 s overdue. A check in each second reports that, and makes the archived batches missing.
Only the worker that lists and fills the archive calls it directly, and holds no lock meanwhile. A cursor's chunk is found in the local records. Peers get four history reads at a time, and a comparison goes on to the next peer.

**Rejected.** A timeout for the worker's calls: a listing or a sync of a large file may rightly take minutes.

**Cost.** One thread start for each read of an archived file. A start beside a hung archive takes 10 s longer.

**Test.** `hung_archive_blocks_only_the_thread_that_moves_chunks`.
It fails [without the fix](../restored-checks.md#tests-that-had-never-failed).
