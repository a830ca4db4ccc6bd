# A deposit that was in flight across a restore credited another member

Status: fixed

**Found by** a model reviewing the restore; one testing the operator's tools reproduced it.

**Symptom.** `deposit DEUTDEFF` kept retrying through a restore. The operator admitted two members again in another order, and BNPAFRPP was credited, with exit code 0.

**Cause.** A command names a member by its id, which a restore can give to another. The ledger checks the history epoch of any command that has one, but only member nodes sent it.

**Fix.** `Client::bind_to_current_state` reads the epoch, and every command of that handle names it. `deposit` and `operator` bind before they resolve a name; reading the epoch
when signing would leave the same fault. `Client::execute` binds by itself for the operator, issuers and recovery keys. A `--sequence` from before a restore or an upgrade now
has other bytes, so from rules 4 a repeat with references takes a new sequence. Without references it is rejected, and the message says to omit the option.

**Limit.** Rules 1 to 3 cannot check an epoch.

**Cost.** One query, and 8 bytes in each command.

**Test.** `a_deposit_that_runs_across_a_restore_does_not_credit_the_new_owner_of_a_member_id` in `crates/kairn/tests/command_line/backup.rs`.
