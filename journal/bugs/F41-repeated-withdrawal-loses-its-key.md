# F41: a withdrawal that is repeated after a restore loses its key

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** A member had withdrawn securities from a trade that the restore lost. Its repeat during the pause was rejected for the balance, and the key kept that answer after the trade had settled again.

**Cause.** A rejected command uses up its key, and the runbook repeated withdrawals before anything could settle.

**Fix.** Until a batch of the new epoch has settled, the member node reads the balance first. If it is too low, the node answers 409 `recovering` and signs nothing. This needs no new rules. The runbook repeats deposits
before withdrawals, and such a withdrawal after its trades.

**Rejected.** Leaving the key unused in the ledger would make a rejection not final.

**Cost.** Up to two queries for each withdrawal in that time. A repeat that comes later, but still before its trade has settled, uses up its key as usual.

**Test.** `a_withdrawal_of_lost_proceeds_keeps_its_key_until_they_have_settled_again` (kairn).
