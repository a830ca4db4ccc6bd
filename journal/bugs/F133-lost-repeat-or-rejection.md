# F133: a node starts normally although a restore lost a result that it gave

Status: fixed

A model testing the fixes of F78 and K31 found it.

**Symptom.** The network was paused, and backed up. The active node applied a withdrawal, and died. The standby was promoted, and confirmed the withdrawal to the repeat with the same key, as the failover requires.
After an orderly stop and a restore, that node started as the active one, with the withdrawn amount in its balance. A lost promotion alone, and a lost rejection of a keyed command, also go unnoticed; the rejection's key can then apply.
M16 and `docs/backup.md` say that a node refuses to start if the cluster has lost an acknowledgement or a command's result that it holds. It showed in 3 of 3 runs, and needs no batch to have settled since the backup.
After a crash, the same node refuses to start.

**Cause.** Only `OutboxState::complete_command` records a confirmation, for an applied command that passed through this outbox. `Context::find_result` answers from the ledger, `RoleManager` submits its claim directly,
and `is_evidence && result.is_ok()` leaves out a stored rejection.

**Fix.** After a promotion, and after any result of a keyed command, `Context::confirm_known_results` records the highest sequence that the node knows to be consumed: its claim,
its last answered command, or the ledger's highest at its last check.

**Cost.** One more small record in the outbox for each keyed command. After a restore, a node can refuse to start although the result itself survived. The runbook moves its directory away in any case.

**Test.** `node_notices_that_a_restore_lost_a_promotion_a_rejection_or_the_result_of_a_repeat` (kairn-member).
