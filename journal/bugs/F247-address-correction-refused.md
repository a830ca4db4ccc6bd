# F247: after a restore on two other machines, `add-replica` refuses to correct an address

Status: fixed

A model testing restores on other machines found it.

**Symptom.** A backup was restored on two other machines, with the third replica in `lost_replicas`. Both served. The correction that `docs/backup.md` asks for, `add-replica` with the existing id and key and the address at which that replica already served, failed with
`only 1 of the resulting 3 replicas serve now, which is no majority; repair a replica first, or pass --force`. That is untrue (O3, O16), and the ledger keeps the old machine's address, which [F246](F246-running-peer-keeps-old-machine.md) needs.
It repeated in 4 of 4 runs. The control, with three restored replicas, passes.

**Cause.** `is_moving` in `MajorityGuard::check_change` (`kairn/src/commands/operator/replica_guards.rs`) compares the new address with the ledger's, and not with the one at which the client reached the replica.

**Fix.** A replica that answers at the new address does not count as moving.

**Test.** `test_address_is_corrected_after_a_restore_on_two_machines`.
