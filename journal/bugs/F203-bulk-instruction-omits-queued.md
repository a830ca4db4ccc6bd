# F203: a bulk hold reports that no trade is still queued, and the queued trades settle

Status: fixed

A model testing the member's command line found it.

**Symptom.** A counterparty had stopped funding, the pair's quota was reached, and further trades with it were `queued`. `kairn hold --counterparty BIC` exited with 0, and printed "1 held, 0 already settling or still queued".
The queued trade was accepted later without a hold, and settled. So did the queued trades after both parties' `cancel --counterparty` had exited with 0: that close-out is what frees the quota.
The count is a wrong answer (I9: a bulk instruction exits with 1 if any trade fails), and `failed_count` is 0 in the API and in Python too. During a pause, the same command exits with 1 and counts the queued trade. It showed in 3 of 3 runs.
By the code, any backlog of the outbox does the same, such as a full batch or the seconds after an outage.

**Cause.** `QueuedTrades::find_rows` (`kairn-member/src/api/queued_trades.rs`) returns no row unless the network is paused and has rules 5, so `select_counterparty_trades` neither withdraws nor counts them.
`format_report` (`kairn/src/commands/back_office/trade_instructions.rs`) prints `failed_count` as the number that is "still queued".

**Fix.** Under rules 5 the hold applies to the queued trades ([F36](F36-queued-trade-cannot-be-held-in-pause.md)). A hold under rules 4, and a cancellation that cannot withdraw them, count them as failed.

**Rejected.** Waiting for their answers would delay the instruction of the pending trades. A withdrawal outside a pause would fence the outbox under ordinary load.

**Cost.** A trade that is merely in flight can count as failed. A close-out holds first, or repeats the cancellation.

**Test.** `test_bulk_hold_applies_to_a_queued_trade`, `test_bulk_cancellation_withdraws_a_queued_trade`, and `counterparty_instruction_fails_for_a_queued_trade_before_rules_5` (kairn-member).

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs before rules 5, so the case under earlier rules cannot occur, and its test is gone.
