# F269: a rebuilt node holds an agreed trade for a row that was rejected before the trade existed

Status: fixed

A model testing the fix of [F240](F240-conflict-expires-while-queued.md) found it. It is a regression of that fix.

**Symptom.** A buyer submitted `T1` with a wrong amount and a date two days ahead, and it was rejected. Two days later both parties submitted `T1` with equal terms, and it rolled for the seller's cover.
The buyer's node was then rebuilt on an empty directory. It held the trade, which stayed `own_hold` once it had cover. Nobody had asked for that, and no request got an answer that says so.
It breaks "a rejected row leaves its id free" (C2), C8 and C25. It showed in 3 of 3 runs. With a plain restart, or with the program from the start of the round, the trade settles.
By the code, a restart from a checkpoint before the rejection holds it too, and a member with a large backlog rarely stores one.

**Cause.** `ExpiredGroups::note_recorded` (`kairn-member/src/outbox/expired_conflicts.rs`) keeps every row with `DateOutsideWindow`, also for a future date.
`hold_group_conflicts` (`outbox/known_trades/expired.rs`) compares it with the trades that are pending at the end of the stream.

**Fix.** The rejection's receipt has `first_number`, the ledger's next trade number at that entry. The group keeps it, and holds only a trade with a lower number (`ExpiredGroup::can_hold`).
The number comes from the stream, so an active node, a standby and a rebuilt node all decide alike. It changes no format, and costs nothing.

**Rejected.** Comparing batches: that also holds a trade that was accepted later in the rejection's batch.

**Test.** `test_rejected_row_holds_no_later_trade`.
