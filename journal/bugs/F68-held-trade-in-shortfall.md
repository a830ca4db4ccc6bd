# F68: a held trade stayed in the shortfall

Status: fixed

Two models found it, testing the clients and the member node. A trade rolled for lack of 500, and was then held. The shortfall became the trade's whole amount, no deposit cleared it,
and an unrelated trade got the reason `own_cash`.

**Cause.** The books netted every trade whose last roll reason was the member's own shortage. A trade keeps that reason when it leaves the batches. A batch that carried nothing
never updated the figure.

**Fix.** The running net covers only carried trades, and follows each call's lists of joined and withdrawn ones. Trades of the last four batches, which may not have joined yet, are added unless they are
held, being cancelled or unmatched, or the member is suspended. An empty net clears the shortfall.

**Rejected.** Counting only carried trades, which understates the shortfall while batches overlap. Scanning the backlog in each batch, which an unchanged backlog must not cost.
Marking withdrawn trades in the checkpoint, which changes its format.

**Cost.** A batch scans the rolled trades of the four batches before it. The books do not see a counterparty's suspension, so a trade that rolled just before one can count for up to four more batches.

**Tests.** `held_trade_leaves_the_shortfall_whether_or_not_a_batch_has_carried_it`, and `shortfalls_of_a_random_history_equal_those_of_a_model`.
