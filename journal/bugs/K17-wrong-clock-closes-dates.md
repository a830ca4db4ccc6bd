# K17: a wrong clock closes today's date for good

Status: fixed

**Found by** a model reviewing `rewind-clock`, and shown by models testing storage and the ledger.

**How it showed.** With clocks 20 days ahead and trades on the wrong dates, today stayed closed after the runbook. A jump without any trade also dropped the oldest date.

**Cause.** Trades on later dates displaced a date from the index at once. The index also kept one date fewer than the window has.

**Fix.** Rules 5 keep `retention_days` + 2 dates, and drop a displaced one only after batches whose intervals sum to six hours. A wrong clock cannot speed
that sum up, and a pause stops it. Some bound must remain: to the ledger, a clock that stays wrong for good is the right one.

**Cost.** The trade-id index holds up to two more dates.

**Test.** `trades_under_a_wrong_clock_close_no_date_for_six_hours_of_batches` and `clock_jump_alone_drops_no_date_of_a_full_window` (kairn-ledger).
