# A member stays with a replica that makes no progress

Status: fixed

**Found by** two models, under stress and checking library assumptions.

**Symptom.** (a) Nodes that read their stream from a replica with a hung archive never became ready. (b) A member whose follower could not reach the leader missed funding calls, with batches of 500 ms; with 10 s, only its acknowledgements were slow.

**Fixed part (a).** Heartbeats counted as progress. A stream that is behind a known log index now leaves a server after 2.5 s of only heartbeats. That time doubles with each failure, so a slow read still completes.
The cost is that a read which waits longer in a replica's queue loses its turn.

**Cause of (b).** The hedge puts the command in the log through the standby. The faulty follower applies it and answers too, so the client stayed, and every command needed its own hedge.

**Fix of (b).** Each follower sends its leader an empty stream of bundles four times a second, on the connection that forwards commands. If one has no answer after a second, while the leader
keeps committing, the follower reports itself as busy until it has. Clients of any release then leave it. The leader answers without queueing the call, so its flow control moves nobody.

One of the first five runs on real processes still failed, soon after the start. By reading: with the leader as its standby, a client preferred both busy replicas to any that had failed in the last 30 s.
It now retries those (`leaves_a_busy_follower_for_one_that_failed_lately`).

**Rejected.** Counting, in the client, the hedges that the active server answers promptly: a queue under overload looks the same. The keep-alive notices the broken link only after 15 s.

**Cost.** Four small calls a second for each follower. The members of a follower whose link to the leader has over a second of delay move to another replica.

**Tests.** `leaves_a_replica_that_sends_only_heartbeats_before_the_expected_index` (kairn-client), and `client_leaves_a_follower_only_while_that_cannot_reach_the_leader` (kairn-replica).
