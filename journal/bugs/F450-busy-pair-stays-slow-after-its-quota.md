# F450: a busy pair stays slow after its quota has deferred rows

Status: fixed

A model found it with two members and one instrument at 600,000 trades a second. No trade was lost or settled wrongly.

**Symptom.** The first batch filled the pair's quota of 5 million unsettled trades. After that batch had settled, the submitter got only about 400,000 trades a second through, with idle replicas.

**Cause.** Deferred rows wait in a lane, which also takes every later row for that counterparty, and sends one group in a round trip. It ended only once it had at most one group left, which never happens if rows arrive faster.
At a round trip of 30 ms, that is 137,000 trades a second for one pair.

**Fix.** A lane also ends after six attempts without a deferral.

**Test.** `busy_pair_regains_its_rate_after_its_quota_has_deferred_rows` had 221,903 rows waiting before the fix.
