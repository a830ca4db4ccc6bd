# F324: if the membership lags, the new replica accepts a loss while the survivor lists fewer lost replicas

Status: open

A model testing the fixes of [F307](F307-lost-voter-returns-to-unlisting-learner.md) and [F311](F311-new-replica-accepts-loss-alone.md) found it. They are incomplete together. It is minor, and no regression: an earlier program fails both cases too. Nothing is lost.

**Symptom.** As in F311, the ledger had the replicas 1, 2 and 4, and Raft the voters 1, 2 and 3. Replicas 2 and 4 both had `--allow-lost-majority` and `lost_replicas = [1]`, because 3 was no longer in the ledger.
Both logged `replicas [3] do not answer`. The operator added 3 to the list of replica 4 first, and restarted it. Replica 4 stored a vote in a new epoch, copied the log, rejoined, and spent its permission, although
"no replica accepts that loss until all the remaining ones have the permission of step 3, and list the lost replicas" (`docs/backup.md`). Two things follow:

1. Replica 2 then gets the same list. Neither serves (O5). Replica 2 logs `waiting until replicas [4] accept the loss too, with the same lost_replicas`, which 4 has done. A second permission on replica 4 ends the wait.
   Replica 4 logs `lost_replicas leaves no majority of this log's voters`, for which the runbook says to repeat step 3.
2. Or replica 1 is found intact, started and unlisted. No replica serves, although every disk is intact (O4). They log `the log of replica 4 is from a restore that other voters lack`.

Each repeated in 2 of 2 runs. The controls, in which replica 2 gets the full list first, pass. The limits in F307 and F311 do not cover it.

**Cause.** `LogTail::open_without_majority` (`kairn-consensus/src/backup.rs`) returns no tail while the survivor's own list leaves a majority of its voters, so replica 2 reports no `ledger_replicas`.
In `Rejoin::handle_poll` (`kairn-coordinator/src/rejoin.rs`) of replica 4, `promoted_voters` is then `None`, and `check_permissions`, which has the new comparison of the lists, is skipped.

**Proposed fix.** In `handle_poll`, if the own `lost_replicas` leaves no majority of `voter_sets` and `promoted_voters` is `None`, accept the loss only once the holder of the best log has the permission and lists those lost voters.
That would also close the limit of F311. Otherwise say in the runbook: stop every remaining replica before changing `lost_replicas`.

**Why it is open.** No fix was attempted: it was found too late to test another change of the recovery. The runbook now says to stop every remaining replica first.

**Test.** `tests/known_issues/test_lost_replicas_listed_in_turn.py`.
