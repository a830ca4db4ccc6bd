# F385: a node refuses current trades if it cannot read the first batch of rules 4

Status: open

A model testing the upgrade from 0.6.0 found it. No trade is taken or lost, and `skips_padded_id_check` avoids it.

**Symptom.** A network began under rules 3, and activated rules 5 twenty days ago. Its replica then lost the history of those batches. The member node answered a trade of today with 409 `padded_ids_possible`.
A node of 0.6.0 accepted the trade, and so did this release before the loss. By the code, it repeats at every start, and an outage of 10 s at that point of a start has the same effect until the next start.

**Cause.** `find_activation_time_ms` (`kairn-member/src/legacy/padded_ids.rs`) reads the batch's certificate once. After any failure, the node assumes that the activation is now, and refuses dates through tomorrow.

**Proposed fix.** Use any readable later certificate as an upper bound, such as one of the node's own statements, and repeat the query in the background.

**Why it is open.** It needs a network from before 0.5.0 and a second fault, and refusing is the safe answer.

**Test.** `tests/known_issues/test_upgraded_early_network.py`.
