# K16: `queued` trades are lost with the member's disk

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** Trades that a node had answered `queued` during an outage were gone after its disk was lost. After a failover they stay on the old node.

**Cause.** `queued` means that the network has not acknowledged the trade, so the outbox has the only copy.

**Fixed part.** A node with a [link to a standby](../lease.md) copies the trade there before it answers.

**Why it is open.** A member with one node has no second disk. The back office can repeat any trade that is not `accepted`, and `kairn queued`
lists those of an old node.

**Test.** `test_queued_trade_survives_the_loss_of_the_members_disk` in `tests/known_issues`, which is expected to fail.
