# F206: a member with stopped funding stays in recovery indefinitely, and its trades on trust never settle

Status: fixed

A model testing the loss runbook found it. The fix of [F137](F137-late-resubmission-settles-disputed-trade.md) caused it; its journal entry has one line on it as a cost, and the runbook and the changelog have none.

**Symptom.** A member keeps automatic funding stopped, and pays by a standing cap or by `authorise --batch`, as `docs/member.md` allows. Its trades under a trusted agreement settled. After a restore, every party followed every step, and that member
left out `funding resume`, as step 8 says: "unless it had stopped funding". From then on **every** trade that it submits is unmatched, without any time limit. Its counterparty's `kairn agreements` says `trusted`, so that back office submits nothing,
the trade waits, and after `retention_days` it can only be cancelled. `kairn funding` shows `ready yes` and the same warning as before the loss, `kairn status` is clean, and `kairn pending` blames the counterparty.
It breaks C13, O10, and "Under a trusted agreement, one submission binds both parties". `docs/backup.md` says that this holds only for a member "that has not done step 8". It showed in 3 of 3 runs. With automatic funding, the trade settles.
The only exit is `funding resume`, which lets the node answer an open call up to `batch_cash_limit`, and so may pay what the member's stop was to prevent.

**Cause.** `Admission::execute_member_command` (`kairn-ledger/src/admission/commands.rs`) removes a member from `recovering_members` only at `ReportFundingEnabled { is_enabled: true }`. No query or problem code shows that set.

**Fix.** The rules-5 command `FinishRecovery` ends a member's recovery and leaves the switch off. Step 8 has such a member run `kairn funding finish-recovery`.

**Rejected.** Ending the recovery at a stop, a standing cap or a manual authorisation: a cautious operator or an automatic treasury system can send those before step 6, and a disputed trade would then settle on trust.

**Cost.** One more command. A member that misses the step still sees only unmatched trades, and no problem code.

**Test.** `member_finishes_its_recovery_without_turning_funding_on` (kairn-ledger), and `tests/regressions/backup/test_recovery_with_stopped_funding.py`.
There the member stops funding and settles a trade before the backup. That case failed when `FinishRecovery` changed nothing, and the control with automatic funding passed.
