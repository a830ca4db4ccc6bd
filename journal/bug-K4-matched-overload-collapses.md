# K4: throughput collapses under overload when both parties submit

Status: open

**Found by** a model measuring release 0.5.0 or 0.4.0.

**How it showed.** An offered 2,000,000 trades/s fell to 250,000/s, and the unmatched backlog kept growing. See [flow control](flow-control.md).

**Cause.** Matches wait behind new trades in the outbox and in the leader's queue, so accepted trades roll, and each later batch costs more.

**Why it is open.** No fix has been tried yet. No trade is lost or settled wrongly.

**Test.** None yet: it has shown only on saturated or separate machines.
