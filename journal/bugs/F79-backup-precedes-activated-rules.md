# F79: after a restore of a backup with earlier rules, agreements cannot be matched

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** The backup that the upgrade procedure takes after `activate-rules` still had rules 3. After its restore, a buyer could not set its matched agreement, and paid for a trade that it had never submitted.

**Cause.** Commands follow the rules of the last frozen batch. `activate-rules` returned one or two batches before that, and no batch freezes during a restore's pause, so the runbook could not be completed.

**Fix.** `activate-rules` waits until the rules are active, if that is due within 30 s, and otherwise says when to take the backup. For any older backup, the runbook first reaches the newest rules, while
funding is stopped and nobody submits.

**Rejected.** Activating at `BeginEpoch` would change the results of rules 3 and 4.

**Cost.** The command takes up to two batch intervals. With an older backup, the protection is still a procedure: its ledger has only the earlier rules.

**Test.** `a_backup_that_follows_an_activation_has_the_new_rules` (kairn). The procedure for older backups has no test.
