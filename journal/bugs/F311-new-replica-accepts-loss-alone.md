# F311: if the membership lags, the new replica accepts a loss alone, and spends its permission

Status: fixed

A model testing the fixes of [F276](F276-surviving-membership-lags-ledger.md) and [F284](F284-returning-voter-after-one-permission.md) found it. They are incomplete together. It is minor, and no regression. Nothing is lost.

**Symptom.** As in F276, the ledger had the replicas 1, 2 and 4, and Raft the voters 1, 2 and 3. Replicas 2 and 4 ran with `lost_replicas = [1, 3]`, and only 4 had `--allow-lost-majority` so far.
Replica 4 stored a vote in a new epoch, copied the log, and rejoined, although "no replica accepts that loss until all the remaining ones have the permission" (`docs/backup.md`). Two things follow:

1. Replica 2 then gets its permission, so each has had one. Neither serves (O5). Replica 2 logs `waiting until replicas [4] accept the loss too`, which 4 has done. By the code, replica 4 needs a second permission.
2. Or replica 1 is found intact, started and unlisted. No replica serves, although every disk is intact (O4). All log `the log of replica 4 is from a restore that other voters lack`.

Each repeated in 2 of 2 runs, and the second with the program from before both fixes too. The controls, in which replica 2 has the first permission, pass.
Step 1 of the runbook stops every replica first, which avoids the first case.

**Cause.** `LogTail::open_without_majority` (`kairn-consensus/src/backup.rs`) replays only with the permission, so replica 2 reports no `ledger_replicas`. In `Rejoin::handle_poll` (`kairn-coordinator/src/rejoin.rs`) of replica 4,
`promoted_voters` is then `None`, and the loss is accepted without `check_permissions`. This is the stall under "What failed" in F276, in another order.

**Fix.** A replica replays without the permission too, if `lost_replicas` leaves no majority of its snapshot's voters either. The model already did so.
Replica 4 then waits for the permission of replica 2.

**Rejected.** Inspecting the log whenever `lost_replicas` is set: every start with a lost minority would scan its log twice.

**Cost.** Such a start without the permission takes a second replay, as one with it does.

**Limit.** The bug remains if the snapshot's voters keep a majority and the log's do not, which takes another change of voters since that snapshot. Giving the survivor its permission first avoids it.

**Tests.** `tests/regressions/consensus/test_new_replica_permitted_first.py`.
