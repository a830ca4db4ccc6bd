# `activate-rules` reported a later batch than the one that applied

Status: fixed

**Found by** a model testing the operator's tools.

**Symptom.** A second `activate-rules 4 --first-batch 9000` printed "applies from batch 9000", and the rules became permanent at the batch of the first command.

**Cause.** The ledger replaces only activations at or after the given batch. The command printed its own arguments, and no query told the schedule.

**Fix.** `Query::Activations` returns it. The command prints the true first batch. If that precedes an explicit `--first-batch` and is still pending, it exits with 1, and says how to cancel it.
Cancelling by itself was rejected: a failure between the two commands would leave no activation at all.

**Cost.** One new query. A replica of 0.5.0 does not know it, and the command then prints its arguments.

**Test.** `an_activation_reports_its_true_batch_and_keeps_an_outdated_member_suspended` in `crates/kairn/tests/command_line/operator/settlement_control.rs`.
