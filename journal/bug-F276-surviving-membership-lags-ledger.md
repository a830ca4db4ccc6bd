# F276: surviving disks whose membership lags the ledger's replicas elect no leader

Status: open

The model that fixed [F259](bug-F259-backup-membership-lags-ledger.md) named it as a limit, and another reproduced it on real processes.

**Symptom.** The ledger had the replicas 1, 2 and 4, and Raft still had the voters 1, 2 and 3. Replicas 1 and 3 were then lost. Replica 2, with its disk intact, and the new replica 4 followed "A lost majority" with `lost_replicas = [1, 3]`.
Both logged `lost_replicas leaves no majority of this log's voters`, and neither served, although a majority of the keys remained. Nothing on the disk is lost. A backup from that state is restored on the same two replicas.
By the code, the state also follows a replacement by 0.5.0 until the new replica joins, or a failure of all replicas within about 200 ms of a replacement.

**Cause.** `find_promoted_voters` (`kairn-coordinator/src/promotion.rs`) falls back to the ledger's replicas only if `restored-replicas` names them. Only the restore of a backup writes that file.

**Proposed fix.** Without a backup, `kairn restore --allow-lost-majority` could replay the surviving log and write the file too.

**Why it is open.** The fix has not been tried. A backup ends at a committed entry, but a surviving log may not, and the logs of the survivors may differ. A mistake could let two replicas force different voters,
and no time remained to check that in the model.

**Test.** `test_surviving_majority_of_the_ledgers_replicas_serves`.
