# F237: a request without a date misses trades while the ledger's clock catches up

Status: fixed

A model testing the core saw it once, and another reproduced it on real processes.

**Symptom.** After an outage of 15 days, a trade with the date of its start was accepted and settled. `kairn trade ID` said that the member has no such trade within the retention window.
A hold or cancellation without a date searches the same dates, so it would not see that its id is ambiguous (I14).

**Cause.** `list_retained_dates` derived the window from the last batch's date. Since [F47](F47-late-batch-has-earlier-date.md) that is today at once, while the retention floor follows the ledger's clock, by an hour per batch.

**Fix.** The search also covers the dates from the network's retention floor on, up to 800 further days.

**Cost.** One more query for each request without a date, and one for each day of the lag.

**Test.** `tests/regressions/interfaces/test_lookup_with_lagging_clock.py`.
