# F205: replicas that go back after an accepted activation all stop at its first batch

Status: fixed

A model testing upgrades found it.

**Symptom.** A network of 0.5.0 was upgraded, and the operator ran `activate-rules 5 --first-batch N`, as in the example of `docs/upgrades.md`. Before batch N, the replicas went back to the real 0.5.0, one at a time.
The manual allows that: "Going back is possible only before new rules are active", and "Install it and restart". `kairn status` of 0.6.0 showed `rules 4`, no warning, and exit code 0. At batch N all three exited with
`batch 67 needs rules version 5`. The activation can then no longer be cancelled, so the only way on is the release that the operator has just withdrawn (O14, R13). An activation during a pause or before a postponed close is pending in the same way, without `--first-batch`.
It showed with the real 0.5.0 (1 run) and with the documented `rules_version` fault (2 of 2). If the activation is cancelled first, the network settles.

**Cause.** `Directory::activate_rules` (`kairn-ledger/src/directory/replicas.rs`) checks the reports only once. A replica that goes back reports rules 4 again, and `report_rules` keeps the pending activation. No command shows a pending
activation: `kairn status` prints only the active rules, although `Query::Activations` exists. "Going back" in `docs/upgrades.md` does not say to cancel it, for a replica or for a member node.

**Fix.** Once rules 5 are activated, pending or not, a replica writes its file `owner` with format version 2, at which 0.5.0 refuses to start. The first replica that goes back therefore stops at once, while the others serve,
and the operator can cancel. The cancellation restores version 1. `kairn status` prints a pending activation, and the warning `rules_unsupported` names each replica that has since reported earlier rules. "Going back" begins with the cancellation.

**Rejected.** Cancelling in the ledger at such a report: 0.5.0 would replay it with another result. A leader that withholds the `Freeze`: it may run 0.5.0 itself.

**Limit.** The file follows the ledger within about a second. 0.5.0 still starts on an empty or restored disk, which only the warning covers. A member node that goes back is not noticed, because the ledger keeps its report.

**Test.** `test_replicas_can_go_back_only_after_a_pending_activation_is_cancelled`. The refusal, and the return after the cancellation, were also checked with the real 0.5.0.
`test_replicas_that_went_back_settle_the_first_batch_of_a_cancelled_activation` is the control. If the ledger ignores the cancellation, it fails at the file's version, and without that check at the first batch.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No replica goes back to 0.5.0, so `owner` no longer follows the activation. `test_status_shows_a_pending_activation_until_it_is_cancelled` covers the rest.
