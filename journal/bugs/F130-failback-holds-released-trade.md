# F130: a conflicting row of a superseded node holds a released trade at the failback

Status: fixed

The model that fixed [F25](F25-queued-conflict-undoes-release.md) noted it, and a test reproduced it.

**Symptom.** A conflicting row was `queued` at a node that was cut off. The standby took over, and the back office held and released the trade there, without submitting the row again. The first node was promoted again, and its row held the trade.
The trade only waits, and an event reports the hold.

**Cause.** A promoted node signs its inherited rows under its new epoch, so they follow the release.

**Fix.** The node cannot order the row and the release: a cut-off node has the same outbox whether it queued the row before or after. So the promotion fails with 409 `conflicts_with_release`, which names the trade, and changes nothing
(`released_conflicts.rs`, shared with [F147](F147-retried-conflict-undoes-release.md)). `kairn promote --hold-released` is a new, later request to hold such trades.

**Rejected.** Promoting the node and keeping the row back: the trade would then settle although it may be disputed. Comparing the nodes' clocks.

**Cost.** The promotion of a node with queued trades waits up to 10 s for its books. A failback with such a row needs a second command, also if the release came first or only the counterparty has instructed the trade.
To keep the release, the member promotes with the option, and releases again.

**Tests.** `conflicting_row_of_a_superseded_node_undoes_no_release_at_the_failback`, `failback_sends_the_rows_that_can_undo_no_release`.

**Tried and undone.** The outbox dropped the conflict flag of each row from an earlier node epoch than a release of its trade. A cut-off node can queue such a row after that release, and the disputed trade then settled ([F181](F181-earlier-release-strips-later-conflict.md)). The stream cannot order the two.
