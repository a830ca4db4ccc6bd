# F339: with two replicas, `remove-replica` advises `--force`, which the ledger rejects

Status: fixed

A model testing the operator's tools found it.

**Symptom.** A network had two healthy replicas, and both were signers. `kairn operator remove-replica 2` said `repair a replica first, wait until an earlier change is complete, or pass --force`. There was nothing to repair or to wait for, and
`--force` got `without replica 2, the signers of an unsettled batch have no majority`. The table in `docs/runbooks.md` says that `--force` overrides this check (O16), and no page says that such a network cannot shrink to one replica.
`replace-replica` also sends the removal first, so by the code the runbook for a stolen replica key fails there too. Nothing changes, and settlement continues. It showed in 3 of 3 runs of the test, and the control passed in each.

The paragraph above that table is also broken. Commit 4d73d33 inserted "If only one replica remains, ..." between "So" and the rest of its sentence.

**Cause.** `Directory::remove_replica` (kairn-ledger) requires more than half of each signer set to remain, which one of two is not. That rule is correct. `MajorityGuard::check_change` (`kairn/src/commands/operator/replica_guards.rs`)
does not distinguish signers that are stopped from signers that would be removed, and recommends `--force` for both.

**Fix.** Without `--force`, the guard first checks that a majority of each signer set would remain, and then advises adding a replica. With `--force`, the ledger still decides. The runbook states the limit, and its paragraph is repaired.

**Test.** `tests/regressions/consensus/test_removal_from_two_replicas.py`.
