# F189: the vote on a rehearsal's disk begins a history epoch in the running network

Status: open

A model testing the fix of [F160](bug-F160-rehearsal-disk-replaces-history.md) found it. That fix is incomplete. 0.5.0 has it too.

**Symptom.** A restore was rehearsed on one isolated machine, with the other two replicas in `lost_replicas`. The copy stored a vote in a new epoch, and elected no leader. Replica 3 of the running network
later moved to that machine, whose `data` was still there ("the key, and an empty, old or damaged disk: Start it"). Within a second, all three replicas were in the rehearsal's epoch, although two had intact disks, were serving, and had no
permission to lose a majority. Settlement paused, and every member node exited with `the cluster has gone back` (R5, R13, O5). No entry was lost, but every member must follow "After a loss of data", and the ledger resets trust, caps and funding.
It repeated in 4 of 4 runs. The control, with `data` removed, passes.

**Cause.** The checks of F160 look only at the epoch of a report's *log* (`Report::get_log_epoch`, `kairn-coordinator/src/rejoin.rs`). This log ends in epoch 0, and only the vote is later.
`acquire_floors` (`kairn-consensus/src/rejoin.rs`) accepts a leader's floors whose ballot is of an earlier epoch than the own vote. Raft then rejects that leader with the higher vote, and the next term is in the rehearsal's epoch.
`Rejoin::handle_poll` likewise takes the highest vote of any report as the floor.

**Proposed fix.** Stop with `AbandonedHistory` if the own vote's epoch is later than that of a serving leader's floors. In `handle_poll`, treat a vote of a later epoch as a rival if a *majority* of the voters is intact and in an earlier one.
(Lost disks must not count there: in an ordinary lost majority, the first replica that accepts the loss has such a vote.)

**Not attempted yet.** In an ordinary lost majority, a sound replica can have the same vote, so the fix needs the rejoin model first.

**Test.** `test_vote_of_a_rehearsal_does_not_begin_an_epoch_in_the_running_network` in `tests/known_issues` is expected to fail.
