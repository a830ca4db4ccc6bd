# F52: a repeated `replace-replica` never added, and a reused key blocked a lagging replica

Status: fixed

Two models, testing recovery and the storage, found these. After exit code 3 at the removal, the repeat failed with "replica 3 does not exist". And a replica that had been
down refused a leader that had a removed replica's key under a new id.

**Cause.** The command did not skip a step that had applied. The peer table took the lowest id that had the caller's key.

**Fix.** `Query::ReplicaSet` lists the removed ids, so `replace-replica` and `remove-replica` continue after the last applied step, and still refuse a mistyped id. Of two ids with one key,
the table uses only the one that its own ledger does not have yet, in both directions, so one process never counts as two voters.

**Rejected.** Refusing the key in the ledger, which keeps no removed keys. That would protect no network before new rules.

**Cost.** None.

**Tests.** `replacement_returns_once_the_old_key_is_revoked_and_can_be_repeated_after_each_step` and `key_that_was_added_again_has_only_its_newer_id`.
The latter fails [without the fix](../restored-checks.md#tests-that-had-never-failed).
