# F301: a cancellation of a queued trade is answered "no such trade", and the trade settles

Status: fixed

A model testing the command line and the member API found it. Minor.

**Symptom.** Outside a pause, a quota kept a trade `queued`. `kairn cancel ID` got 404, "the member has no trade with trade_id ... that is pending or within the retention window", and `kairn cancel --file`
reported "the member has no such pending trade". The trade was accepted later, and settled. A back office that reads the answer as "nothing to cancel" neither repeats the cancellation nor holds the trade.
`cancel --counterparty` says "still queued" since F203, and `hold ID` finds the trade. `docs/member-api.md` says that a cancellation without a date searches the outbox, and I19 promises a reason for each failure.
It showed in every run, and for most cancellations of a random run with full batches. By the code, a hold under rules 4 gets the same answers.

**Cause.** `find_trade` (`kairn-member/src/api/trades.rs`) uses `queued_dates` only to detect an ambiguous id, and otherwise returns `not_found`. For a listed cancellation, `select_listed_trades`
(`api/trade_references.rs`) knows only the rows of `QueuedTrades::find_rows`, which is empty outside a pause, so `find_pending` gives `NOT_PENDING` and never `STILL_QUEUED`.

**Fix.** If an instruction finds no trade, the node looks for its id in the outbox, and then says that the trade is still queued. A single command keeps its status, 404.

**Cost.** One look-up in memory for each date of an unknown id. A row that is accepted in the moment between the two searches was still reported as absent ([F312](F312-cancel-during-acceptance.md)).

**Test.** `test_failed_instruction_reports_that_the_trade_is_queued`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The test is `test_cancellation_tells_a_queued_trade_from_an_unknown_one`.
