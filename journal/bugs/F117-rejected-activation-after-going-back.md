# F117: a replica that goes back to 0.5.0 applies an activation that was rejected

Status: fixed

A model testing the operator's tools found it. The fix of [F62](F62-clock-never-catches-up.md) caused it.

**Symptom.** On a network of rules 4 with `max_clock_step_ms` below twice `batch_interval_ms`, `activate-rules 5` was rejected, as the changelog says. No new rules were active or scheduled, so
`docs/upgrades.md` allows going back (O14). The replica that went back exited with `batch 7 needs rules version 5`. Its replay had applied the rejected command, so two releases
give one log entry two outcomes (O12, C25). It repeated in 2 of 2 runs. The control, without the rejected command, passes.

**Cause.** `Directory::activate_rules` (`kairn-ledger/src/directory/replicas.rs`) has a new rejection, `validate_parameters(&self.parameters, version)`, that applies while rules 4 are active.
Release 0.5.0 checks only the reported versions, which were 5 at that entry. `set_parameters` has the same mistake while an activation is scheduled, but the command line of 0.6.0 does not send such values.

**Fix.** The ledger accepts the activation, and checks `SetParameters` against the active rules, as 0.5.0 does. `activate-rules` checks the parameters before it sends the command. A program that signs its own activation can therefore keep a step that is too small; rules 5 then reject every `SetParameters` that keeps it.

**Test.** `rules_5_need_a_clock_step_that_catches_up` (kairn-ledger), and `an_activation_that_needs_a_larger_clock_step_is_not_sent` (kairn).
