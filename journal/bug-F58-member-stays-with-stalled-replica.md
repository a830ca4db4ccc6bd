# A member stays with a replica that makes no progress

Status: open

**Found by** two models, under stress and checking library assumptions.

**Symptom.** (a) Nodes that read their stream from a replica with a hung archive never became ready. (b) A member whose follower could not reach the leader missed funding calls, with batches of 500 ms; with 10 s, only its acknowledgements were slow.

**Fixed part (a).** Heartbeats counted as progress. A stream that is behind a known log index now leaves a server after 2.5 s of only heartbeats. That time doubles with each failure, so a slow read still completes.
The cost is that a read which waits longer in a replica's queue loses its turn.

**Open part (b).** The hedge puts the command in the log through the standby. The faulty follower applies it and answers too, so the client stays, and every command needs its own hedge.

**Considered.** The follower could report itself as busy, but it learns of the broken link only from the keep-alive, after 15 s. The client could count consecutive hedges that the active server answers promptly,
but a queue under overload looks the same, and moving members then adds load. That needs a measurement at the peak rate, which was not made.

**Tests.** `leaves_a_replica_that_sends_only_heartbeats_before_the_expected_index`. `leaves_a_server_that_answers_only_hedged_commands` is expected to fail. Both are in kairn-client.
