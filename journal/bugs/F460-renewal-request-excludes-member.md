# F460: on slow commits, a standby's renewal request got its member excluded

Status: fixed

The reproduction of [F323](F323-no-commit-with-syncs-above-append-timeout.md) showed it before a release, in four of six runs.

**Symptom.** Each sync of a needed follower took 3.5 s. The one member with a standby was funded and running, but its trades rolled with `own_no_answer` in two or three batches in a row.

**Cause.** The standby saw no command for 4 s, and requested a renewal of the [lease](../lease.md) at the next control sequence. The active node's answer to the funding call had the same sequence.
It learnt that at the next commit, 3.5 s later, and the funding timeout of 2 s had expired by then.

**Fix.** The leader adds the duration of its last commit to the funding timeout, from 0.5 s to at most 10 s. The standby cannot avoid the request: before it, a slow network and a dead node look the same.

**Limit.** The repeated answer costs the batch one more commit. In one of those runs a member without a standby was excluded too, which was not traced, and has not recurred.

**Test.** `funding_timeout_grows_by_a_slow_commit` covers the rule. Two attempts at a test with whole nodes in virtual time passed without the fix too, and were dropped. With it, 11 runs of the reproduction excluded nobody.
