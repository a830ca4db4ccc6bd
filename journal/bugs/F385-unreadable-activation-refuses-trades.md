# F385: a node refuses current trades if it cannot read the first batch of rules 4

Status: open, narrowed

A model testing the upgrade from 0.6.0 found it. No trade is taken or lost, and `skips_padded_id_check` avoids it.

**Symptom.** A network began under rules 3, and activated rules 5 twenty days ago. Its replica then lost the history of those batches. The member node answered a trade of today with 409 `padded_ids_possible`.
A node of 0.6.0 accepted the trade, and so did this release before the loss. By the code, it repeats at every start, and an outage of 10 s at that point of a start has the same effect until the next start.

**Cause.** `find_activation_time_ms` (`kairn-member/src/legacy/padded_ids.rs`) reads the batch's certificate once. After any failure, the node assumed that the activation was now, and refused dates through tomorrow.

**Fix.** If that certificate is unreadable, the node takes the first date on which it has stored a statement of rules 4 or later. That close is an upper bound of the activation.

**Limit.** A node without such a statement from an earlier date, such as a new member's, has no better bound. It still refuses, which is the safe answer, until a start at least two days after its first statement or until `skips_padded_id_check` is set. The query is not repeated in the background.

**Test.** `tests/regressions/backup/test_upgraded_early_network.py`.
