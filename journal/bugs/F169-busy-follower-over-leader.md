# F169: a member stays with a follower that cannot reach the leader, if no other follower is usable

Status: fixed

A model testing the fix of F58 found it. It costs only latency, and needs two faults.

**Symptom.** One of three replicas was down, and a packet filter dropped what the other follower sent to the leader's port. The leader committed, and answered its own members in 30 ms. About half of the members
stayed with the follower for as long as the fault lasted, and each of their submissions took 1.0 s. Their late funding answers also slowed everyone's 500 ms batches, from 62 to 36 in 30 s. No call was missed.
M17 says that a node leaves a slow server. It showed in 4 of 4 runs, and not without the filter.

**Cause.** `create_heartbeat` (`kairn-replica/src/service/submit.rs`) reports both "leads" and "cannot reach the leader" as `is_busy`. Between two busy replicas, `Preference` (`kairn-client/src/server.rs`)
chooses by its rendezvous hash. Each command then waits for its hedge, whose delay grows to `MAX_DELAY`, as before the fix.

**Fix.** `SubmitResponse` has a field `is_leader_unreachable`, and a client ranks such a replica below the leader. Clients and replicas of 0.5.0 behave as before.

**Rejected.** Ending the follower's `Submit` streams: a client that reaches only that follower would lose its stream.

**Test.** `prefers_the_leader_to_a_follower_that_cannot_reach_it` (kairn-client).
