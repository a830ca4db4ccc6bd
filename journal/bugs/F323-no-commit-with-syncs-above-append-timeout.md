# F323: nothing commits while a needed follower's sync takes over 3 s

Status: fixed; the README lists the limit below

A model testing the fix of F303 found it. It is not a regression: the program from before that fix behaves the same.

**Symptom.** One of three replicas is dead, and each sync on the other follower takes 3.2 s to 4 s. The leader is healthy and keeps its term, and both report that they serve, but no trade is acknowledged
and no batch settles for as long as the disk stays slow (R13, and C13 under A4). It repeated in 7 of 7 runs; the longest was watched for 136 s, with five replicas of which two were dead.
With 2.5 s or 2.8 s a sync, a batch settles about every 15 s. The network recovers by itself when the disk is fast again. Nothing is lost.

**Variant.** One of five replicas is dead, a second has just restarted, and a third takes 2 s or more a sync. The healthy leader logs `handing over leadership because its entries reach no majority`, although its successor
needs the same follower. The restarted replica then serves after 26 s at 2 s to 2.4 s a sync (3 of 3 runs), and after 25 s to 62 s at 2.9 s. At 3.5 s it had not rejoined after 130 s and seven further terms.

**Cause** (read in the code, and not traced). This is F303's mistake in a third call. `Link::receive_append_result` (kairn-consensus/src/network.rs) ends the append stream if a small append has no reply after `PAGE_TIMEOUT`, 3 s,
even if the follower answers heartbeats. The follower replies only after its sync, so the reply is lost with the stream. Probably each retry then waits for a further sync, and times out too.
An append can also wait for the sync in progress, so some time out from 1.5 s a sync. In the variant, `Sample::find_failure` (watchdog.rs) counts the rejoining replica as a responsive follower, because it answers polls,
and so concludes that another voter could commit.

**Fix.** Each answer to a poll says how long the replica's log writes take, and the leader waits three times that long, and 3 s, for an append's reply. The timeout of `GetFloors` grows in the same way. No append fails,
so the watchdog no longer hands over in the variant. See [slow-replicas.md](../slow-replicas.md).

**Limit.** A batch takes five commits in sequence, and each waits for one or two syncs of that follower. With 3.5 s a sync, a batch took 22 to 28 s.

**Tests.** `commits_and_rejoins_in_one_term_however_long_a_needed_follower_syncs` in kairn-consensus, and `tests/regressions/consensus/test_slow_follower_sync.py`.
