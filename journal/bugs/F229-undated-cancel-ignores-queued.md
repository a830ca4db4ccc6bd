# F229: a cancellation without a date cancels another day's trade while today's is queued

Status: fixed

A model testing the member's command line found it.

**Symptom.** A member reuses its ids each day. Yesterday's `T1` was pending and unmatched, and today's `T1` had been answered `queued`, because of a quota. `kairn cancel T1` exited with 0, and cancelled yesterday's trade, which is final.
Today's trade stayed in the outbox, to be accepted later. I14 says that an instruction without a date asks for it if the id exists on several. During a pause, the same command does ask. It showed in 2 of 2 runs.
By the code, `hold`, the bulk instructions and any other cause of a queue do the same, and so does `release` during a pause too. `kairn trade T1` reports the other day's trade, even a settled one.

**Cause.** `find_trade` (`kairn-member/src/api/trades.rs`) searches only the network and the books. `QueuedTrades::find_rows` (`api/queued_trades.rs`), which adds the outbox, returns nothing outside a pause or for a release. F203 has the same cause.

**Fix.** A look-up or an instruction without a date first checks the outbox for that id on each retained date, under any rules. A listed or queued trade is also ambiguous if its id was rejected, withdrawn or released
on another date after the request began, because a delayed cancellation may have meant that one.

**Cost.** One look-up in memory for each date.

**Test.** `test_cancellation_asks_for_the_date_of_an_id_that_is_also_queued`; in kairn-member, `instruction_without_a_date_fails_if_the_id_is_queued_on_another` and `delayed_cancellation_without_a_date_withdraws_no_trade_of_another_date`.
