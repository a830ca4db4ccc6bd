# F306: a peer that restarts during a pause of a restored replica takes its old machine

Status: open

A model testing the fix of [F283](F283-old-machine-stops-paused-replica.md) found it. That fix is incomplete. It is no regression: the program from before it exits too.

**Symptom.** A backup was restored on three other machines, the ledger still had the old address of replica 3, and its old machine waited **with its `data` from before the restore**. The new replica 3 was paused for 4 s with SIGSTOP, and replica 1 restarted meanwhile.
Replica 3 then exited with `replica 2 knows of a newer process of this replica`. Replica 1 waited with `replicas [3] do not answer`, so no majority served until the operator started replica 3 again (R13, R14). Nothing is lost.
F283's known issue names only an old machine with an empty `data`, and the limit of [F122](F122-old-machine-stops-moved-replica.md) does not apply: the peer's file has the new address, and replica 3 was not rejoining.
It repeated in 2 of 2 runs. The control, without the old machine, passed 3 of 3 times. So did 44 single pauses and restarts beside the old machine.

It needs no restore: after an ordinary move with `add-replica`, while the peers' snapshots still had the old address and their files the new one, the same pause and restart stopped the moved replica in the one run, and the control passed. Two replicas kept serving there.

**Cause.** By the code: at a start, `PeerTable::update_directory` (`kairn-replica/src/peer/table.rs`) replaces the file's address with the snapshot's. `locate_rejoined_peers` changes back only if a process that has rejoined answers at the file's address within `SEARCH_TIMEOUT`.
Otherwise consensus starts with the old machine, and takes its generation. `has_missed_epoch` guards only `Search::AnyInEpoch`, which this path never uses.

**Why it is open.** Two fixes were checked against the code, and neither was built.

- Keep the file's address at a start if the process at the snapshot's has missed the epoch of the own vote. That vote is read only when consensus starts, after the search, and the snapshot of a backup has the earlier epoch. It also does nothing for a move, which begins no epoch.
- Prefer the file's address while the process at the snapshot's is only rejoining. If the file is the older of the two, a start of all replicas then takes the old machine, as F122 found. If that is limited to a silent address,
  `Search::AnyInEpoch` changes to a moved replica's old machine after the next poll anyway.

Both change how healthy replicas start, and this bug loses nothing. Stopping the old machine avoids it, and the replica that exited only has to be started again.

**Test.** `test_restored_replica_survives_beside_its_old_machine` in `tests/known_issues` is expected to fail.
