# F91: `replace-replica` removed the only replica with an intact snapshot

Status: fixed

A model testing the operator's tools found it. With damaged snapshots on two of three replicas, the third could be replaced without an option. No replica could then rebuild, and no backup succeeded.

**Cause.** The guards counted a replica with a damaged snapshot like any other.

**Fix.** A removal needs `--allow-history-loss` if every remaining replica that serves has a damaged snapshot, unless the removed one has too. Replacing a damaged replica stays possible.
The same tester saw `--id 0` fail only after the removal; it is now refused before.

**Cost.** None.

**Test.** `last_replica_with_an_intact_snapshot_is_not_removed`.
