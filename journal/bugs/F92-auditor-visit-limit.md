# F92: the auditor can reject a batch whose completion stopped at its limit

Status: fixed

**Found by** a model reading the auditor. It was not shown on a cluster, which needs 2^22 visits in one batch.

**Cause.** Completion may stop after 2^22 visits plus four for each trade. The ledger does not count a carried trade that was withheld after the `Freeze`, and the auditor did.
A batch that stopped between the two limits, and left a covered trade, was reported as a violation.

**Fix.** The auditor counts as the ledger does. Changing the ledger instead would have left the histories of rules 4 wrongly audited.

**Test.** `covered_trade_may_wait_exactly_when_the_ledger_reached_its_visit_limit` (kairn-audit) edits a history to have each count.
