# F370: going back to 0.6.0 with a reduced active set

Status: fixed

**Found by** [reading the code](../active-set-check.md), as counterexamples 3 and 4. Neither was run.

**Cause.** Release 0.6.0 does not know the active set. A replica whose log ends with a reduced set refuses the vote requests of 0.6.0, which can block an election until that replica is upgraded again.
As leader, 0.6.0 restores all voters with one entry, which the three active replicas need not all store.

**Fix.** The code at fault is released, so it must not start. A replica writes its log's `metadata` with format version 2 before it appends a reduced set, and with version 1 again once a whole set is committed and last.
Release 0.6.0 stops at an unknown version. A damaged file would not do: it would count as a lost disk.

The blocked election ends through [F360](F360-stale-log-at-the-only-connected-replica.md): a replica of this release copies the log of the one with 0.6.0, and campaigns. That follows from the code, and has no test.

**Test.** `release_0_6_0_cannot_start_on_a_voter_until_the_active_set_is_whole_again` reads the file in the format of that release. The binary of 0.6.0 was not run.
