# F303: no leader is elected while the majority's disks are slow

Status: fixed

A model testing the core found it.

**Symptom.** The leader of three replicas was killed while each sync took 0.5 s on every replica, or 1.5 s on one follower. The other two elected no leader for as long as the disks
stayed slow. Their terms kept rising, no trade was acknowledged, and no batch settled (R13, and C13 under A4). Nothing was lost.

**Cause.** An election stores a vote four times in sequence: the candidate and then the voters store it, and both store it again as committed. Each write takes two syncs, during which
Raft handles no message. The vote call timed out after 1 s, so a slower grant never counted. And both `failover` and openraft's fallback timer started the next election while the
previous one was waiting for a disk. A trace of the test cluster showed one new term for each vote write.

**Fix.** The vote call has a timeout of 10 s. A replica whose last vote write took over a quarter of the election timeout neither requests nor grants a pre-vote for three times that
duration, at most 10 s, or until it hears a leader with a majority (`FailureDetector::is_slow_election_pending`). A majority that needs this replica therefore starts no other election,
and one that does not need it is unaffected. Messages and files are unchanged.

**Rejected.** Doubling the wait after each failed election. It needs several failed elections to reach the disk's delay, also slows replicas with healthy disks, can leave a long wait
after the fault, and does not cover openraft's timer.

**Cost.** These are simulated times in the test cluster. With and without the fix, a failover with one slow follower of four takes the same 16 to 775 ms, a commit follows a partition
of 300 s after 8 ms, and one follows a disk stall of 3 to 60 s within 18 ms. If a second fault breaks an election just after a slow vote write, the next election waits for the rest of that
replica's delay, at most 10 s. With writes of 2.8 s and a partition of 2 s during the election, the first commit came at most 2.2 s after both had ended.

**Limits.** A vote write of 10 s or more still outlasts the vote call. With writes of 2.8 s on three of five replicas, one run elected a second leader before the first had committed,
probably because the appends timed out and the watchdog handed over. Its first commit took 48 s.

**Rejoin.** The same model found that a restarted replica of five never rejoined while another was dead and a third took 1.2 s a sync. The leader answers `GetFloors` after a commit, and that
call also timed out after 1 s. Its timeout is now 6 s, so a request that a partition drops is repeated up to 5 s later than before. The test is
`replica_rejoins_while_each_commit_waits_for_a_slow_disk`.

**Tests.** `tests::slow_disks` in kairn-consensus. `slow_majority_elects_and_keeps_a_leader` and `slow_election_does_not_delay_the_next_failover` fail without the fix. Three others
check that a slow minority, a long partition and a disk stall delay no election.
