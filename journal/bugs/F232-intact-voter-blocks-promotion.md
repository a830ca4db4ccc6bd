# F232: with an intact voter, the recovery from a lost majority never counts the learner

Status: fixed

A model testing the fix of [F196](F196-backup-with-a-learner.md) found it. That fix is incomplete; its journal names the running network as a limit, but the runbook fails too.

**Symptom.** Replica 3 was replaced with 4, which had not started yet. Replica 1 then lost its disk and its key. The operator followed "A lost majority", as `docs/backup.md` demands while a disk is newer than the backup:
`lost_replicas = [1, 3]`, the backup restored on 4, and `--allow-lost-majority` on 2 and 4. Neither ever served, although a majority of the keys exists (O5), and no message gives a reason (O4): 2 logs `Follower`, and 4 `catching up with the leader`.
The only way out is to erase replica 2, whose disk has every committed entry, and restore the older backup there. That loses the acknowledged trades since the backup. Without a backup, no documented step helps.
It repeated in 2 of 2 runs. The control, with the backup restored on replica 2 as well, serves and settles.

**Cause.** The voters are {1, 2}. `check_lost_disks` (`kairn-coordinator/src/rejoin.rs`) counts one lost disk of two, which is no majority, so `has_accepted_loss` stays false, and `rejoin_cluster`
(`kairn-consensus/src/rejoin.rs`) never calls `promote_learners`. By the code, five replicas have it too, with the voters {1, 2, 3, 4} of which two are lost.

**Fix.** If `lost_replicas` leaves no majority of the best log's voters, but one of its voters and learners together, a poll treats that as a lost majority. It first needs the reports of the remaining learners too, because one may
have the best log. Without the permission it gives no floors, and names the option. With it, the replicas begin an epoch and promote the learners as in F196. A vote in a later epoch is then not taken for a rehearsal's
([F189](F189-vote-of-a-rehearsal.md)): no leader can be elected in the old epoch, and the new one is above that vote. A rehearsal's log is refused as before.

A poll's reply has a new field, `learners`, because a replica with an empty disk must decide before it copies the log. The decision to promote moved to `kairn-coordinator/src/promotion.rs`, so that the model runs it.

The rejoin model got the case first, and stalled. It now holds for eight combinations of current, old, empty and rehearsed disks with two restarts, and on random paths with five replicas:
no two leaders commit different entries, and the committed entry survives even if only the learner has it.

**Rejected.** Promoting without the permission or a new epoch: the voter's disk may be old, and the lost voter and the learner may have been a quorum since. Taking the learners from `network.toml`: a replica that the log lacks
cannot be promoted, so the permission would be spent on an epoch that never has a leader.

**Cost.** The recovery pauses settlement in a new epoch, and members follow "After a loss of data", even if nothing was lost. F196's limit on the signers remains.

**Tests.** `learner_replaces_a_lost_voter_without_the_loss_of_a_remaining_entry` (the model), `intact_voters_promote_a_learner_and_keep_their_entries`, `promotion_of_a_learner_needs_the_permission_of_every_remaining_replica`,
and `test_intact_voter_and_a_learner_settle_and_lose_nothing`.
The three Rust tests failed when the poll ignored the learners. The model then stops at its own assertion that no first poll succeeds; without that assertion it finds the stall.
Only that assertion notices a poll that does not wait for the learners' reports.
