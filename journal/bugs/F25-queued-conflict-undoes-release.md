# F25: a queued conflicting row held a trade again after its release

Status: fixed

A model testing recovery found it, after an outage of three seconds.

**Cause.** The node signs a command ahead of the trades in its queue, so the earlier row got the higher sequence.

**Fix.** A release first makes the [order tokens](K3-rejected-trade-settles.md) of earlier submissions of that trade stale. It then waits until no row in the outbox has that date and id,
the conflict flag, and other terms than the trade (`api/queued_conflicts.rs`).

**Rejected.** Signing the row first: a restart signs it again under a higher sequence. Clearing its flag would have to be on disk before the release is confirmed.

**Cost.** While such a row has no answer, the release fails after 10 s. A row in the outbox of a superseded node has its own check ([F130](F130-failback-holds-released-trade.md)).

**Test.** `conflicting_row_that_is_queued_or_in_transit_undoes_no_release`.
