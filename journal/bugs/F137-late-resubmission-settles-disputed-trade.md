# F137: after a restore, a disputed trade settles if its submitter recovers after the resumption

Status: fixed

A model testing the ledger's rules 5 found it. It is a variant of [K29](K29-cancelled-or-untrusted-trade-settles.md).

**Symptom.** After the backup, the buyer submitted a trade that the seller never accepted. In one case the seller held it. In the other it was unmatched, and the seller trusted the buyer only afterwards, which is K29's third case.
After the restore, the seller followed steps 3 to 8 exactly. It left the trade out of step 6, as the runbook says, and its repeated hold got 404. The operator resumed, because it "need not wait for every member before step 9".
The buyer then followed steps 3 to 8, and the trade was accepted on trust and settled: the seller delivered. Nobody missed a step.
It breaks the changelog's "A step of the runbook that a member misses delays a trade instead of settling it", and C19 and C21 across the runbook. Each case showed in every run (3 and 2), and neither does if the buyer recovers before the resumption.

**Cause.** `Admission::execute_operator_command` (`kairn-ledger/src/admission/commands.rs`) clears `recovery.requires_match` for all members at `SetPaused { is_paused: false }`.
A submitter that has not resubmitted by then binds each counterparty that has done step 5, and that counterparty can neither hold a trade that does not exist nor see who is late.

**Fix.** Under rules 5, every new trade of a member is unmatched until that member has turned its funding switch on after the loss, which is its last step. The ledger keeps the set of those members, and the auditor mirrors it. The runbook has a member wait with that step until none of its trades is `queued`.

**Cost.** A member that keeps funding stopped after a loss submits no trade on trust.

**Test.** `trade_of_a_member_that_has_not_finished_its_recovery_is_unmatched` (kairn-ledger), and `test_disputed_trade_does_not_settle_if_its_submitter_recovers_late`.
