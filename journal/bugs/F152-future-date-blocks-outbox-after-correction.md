# F152: after a clock correction, one future date blocks the member's outbox during the pause

Status: fixed

A model testing the ledger's rules 5 found it. It is a variant of [F85](F85-postponed-close-blocks-outbox.md), and only delays trades.

**Symptom.** The replicas' clocks were ten days ahead for two batches. The operator followed the wrong-clock runbook up to `rewind-clock`, and today's trades were accepted. A member then submitted one trade with the wrong clocks' date.
It stayed `queued` instead of being rejected, and so did the member's next trade, which had today's date and so could not be held or cancelled either.
It breaks C30, and C34 (members can still submit during a pause). It showed in 2 of 2 runs, and not with correct clocks.

**Cause.** By reading: `Admission::get_scheduled_date` (`kairn-ledger/src/admission/trades.rs`) takes the present date from `next_close_ms`, which the wrong clocks set and only the next `Freeze` corrects.
`ReportDate` has already returned the ledger's date to today, so `find_refusal` answers `LedgerDateBehind` for every date between the two until the resumption.

**Fix.** Under rules 5, the ledger takes no date from the schedule during a pause. `ReportDate` and the receiving replica's own check cover that time.

**Test.** `test_future_date_delays_no_trade_after_the_clocks_are_corrected`, which needs libfaketime.
