# F360: no leader is elected if only a replica with a stale log reaches a majority

Status: fixed

**How it showed.** One replica loses its link to the leader, and falls behind. Then the other four lose their links to each other. Only the first reaches a majority, and all refuse to vote for its log.

**Fix.** A voter that has heard no leader for five election timeouts polls the others. If a majority answers, and two polls show the same better log and the same highest vote, it stops Raft, copies that log as Rejoin does, and starts Raft again (`stale_log.rs`).

**Why it is safe.** A log that ends higher than the own one has every committed entry of it, by Raft's argument for votes. The copy removes only entries that conflict with that log, and acknowledges nothing. Logs of another history epoch are not copied.

**Rejected.** Letting the peers vote for a stale candidate, which then fetches the best log as leader, needs a change to openraft's election. Relaying the leader's messages through a third replica would serve more partitions, but touches every message.

**Cost.** The election takes a few seconds longer than an ordinary one. The replica does not vote during the copy.

**Tests.** `only_replica_that_reaches_a_majority_is_elected_although_its_log_is_stale`, with a conflicting tail and with a purged log, times out without the fix. `follower_that_lacks_only_its_link_to_the_leader_does_not_depose_it` is its control.
