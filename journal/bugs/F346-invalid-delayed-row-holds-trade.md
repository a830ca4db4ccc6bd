# F346: a delayed row with an invalid amount or quantity holds the counterparty's trade, and its answer does not say so

Status: fixed

A model testing the fix of [F335](F335-conflict-behind-batch-allowance.md) found it. That fix caused it outside a quota, and its journal entry names it as a limit. The trade only waits, and an `instructed` event reports the hold.

**Symptom.** The seller's trusted trade is pending. The buyer submits a row with its date and id and an amount of 0 over HTTP, and the row has no answer for 400 ms, here behind the batch allowance.
The node holds the trade, which rolls. The row is later rejected with "amount must be from 1 to 2^63 - 1", without `is_counterparty_trade_held`. No `conflict_held` event follows, and `is_held_for_conflict` stays false.
So the trade waits for a release as if the back office had held it (C8; C20, "the answer says whether it was held"; C30, "the first failed rule decides").
A quantity of 0 and an amount of 2^63 do the same. It showed in 3 of 3 runs, one with replicas of 0.5.0. Without the delay, and with the program from before the fix of F335, the row holds nothing and the trade settles.

**Cause.** `RowId::is_conflict_with` (kairn-member/src/outbox/unanswered.rs) compares only a hash of the terms and the counterparty. The ledger checks the quantity and the amount before it looks for a conflict.
`find_unanswered_conflicts` (known_trades/delayed.rs) therefore selects a row that the ledger would never let hold a trade. `list_conflicts` does the same at a quota, which is older.

**Fix.** `RowId::new` sets the highest bit of the counterparty for a quantity or amount out of range, so the row conflicts with no trade, also at a quota. The hash keeps its 47 bits.

**Test.** `member::delayed_row_with_an_invalid_quantity_or_amount_holds_nothing`.
