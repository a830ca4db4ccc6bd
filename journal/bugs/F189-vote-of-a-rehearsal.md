# F189: the vote on a rehearsal's disk begins a history epoch in the running network

Status: fixed

A model testing the fix of [F160](F160-rehearsal-disk-replaces-history.md) found it. That fix is incomplete. 0.5.0 has it too.

**Symptom.** A restore was rehearsed on one isolated machine, with the other two replicas in `lost_replicas`. The copy stored a vote in a new epoch, and elected no leader. Replica 3 of the running network
later moved to that machine, whose `data` was still there ("the key, and an empty, old or damaged disk: Start it"). Within a second, all three replicas were in the rehearsal's epoch, although two had intact disks, were serving, and had no
permission to lose a majority. Settlement paused, and every member node exited with `the cluster has gone back` (R5, R13, O5). No entry was lost, but every member must follow "After a loss of data", and the ledger resets trust, caps and funding.
It repeated in 4 of 4 runs. The control, with `data` removed, passes.

**Cause.** The checks of F160 look only at the epoch of a report's *log* (`Report::get_log_epoch`, `kairn-coordinator/src/rejoin.rs`). This log ends in epoch 0, and only the vote is later.
`acquire_floors` (`kairn-consensus/src/rejoin.rs`) accepts a leader's floors whose ballot is of an earlier epoch than the own vote. Raft then rejects that leader with the higher vote, and the next term is in the rehearsal's epoch.
`Rejoin::handle_poll` likewise takes the highest vote of any report as the floor.

**Fix.** A replica whose vote is in a later epoch than a leader's floors stops. A poll gives no floors if some vote is in a later epoch than every log, while at least half of the voters are intact and not in such an epoch:
after a real loss, a majority either still reports lost disks, or has stored a new epoch. Replicas that are in the middle of a recovery therefore never count, whichever epochs they chose.

The rejoin model got the rehearsal's disk first, and showed both paths. It also got an ordinary lost majority with restarts, which needs no operator before it has had a leader.

**Rejected.** Ignoring that vote in a poll: the polling replica may have voted in that epoch, and be on an old disk. Lowering the own vote to the leader's: safe for Raft, but the stored generations would stay in the later epoch.

**Cost.** While that replica runs, a start without a leader waits until its directory is moved away, as in F160. The same holds for a replica that chose a second epoch ([F138](F138-one-recovery-begins-two-epochs.md)) and crashed before the others learned of it.
A peer that runs 0.5.0 and restarts can still take the vote.

**Tests.** `vote_of_a_rehearsal_begins_no_epoch` and `recovery_from_a_lost_majority_is_not_taken_for_a_rehearsal` (the model), `vote_of_a_rehearsal_without_a_leader_begins_no_epoch`, and `tests/regressions/backup/test_rehearsal_vote.py`.
