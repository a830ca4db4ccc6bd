# F388: a later match of another trade supersedes a cancellation

Status: fixed

A model found it by reading the outbox of rules 6, and reproduced it on real processes. No release had it.

**Symptom.** The member queued a match of A, took a token to cancel A, and queued a match of B. The cancellation got `superseded`, whose next step is none, so A could settle. With a new trade in place of B it applied.

**Cause.** A match by number has no version. The books give it its group's, which is the highest of the group's matches.

**Options.** One group for each request would end the batching of matches. The lowest version would let a delayed cancellation apply to a later match, which cannot be undone. A version in each match changes the encoding,
for a value that only the process that issued the token needs.

**Fix.** The process remembers the number and version of its last 262,144 matches that are below their group's version, in at most 4 MiB. Only a cancellation that the books call superseded reads them. One that is delayed past
that many matches still gets `superseded`.

**Test.** `test_cancellation_is_superseded_only_by_a_later_match_of_its_own_trade`.
