# F280: in a long pause, a request without a date misses the dates between its two windows

Status: fixed

A model testing the fix of [F237](F237-lookup-with-lagging-clock.md) found it. That fix is incomplete. It is minor: it needs a pause of seven days, and a request within about 250 ms of the acceptance.

**Symptom.** On the tenth day of a pause, the ledger accepted trades with the date of its third day. A look-up without a date right after the answer gave 404 for 17 of 20 (R1).
If the id was also pending on an earlier date, a cancellation without a date cancelled that trade, which is final, in 4 of 4 tries (I14). So did a hold and a release. With the eighth day's date, every look-up succeeds.

**Cause.** `list_retained_dates` (`kairn-member/src/api/trades.rs`) searches up to a day after the last settled batch, and from five days before today. The ledger also accepts the dates between. Only the books find those, and they lag.

**Fix.** The dates between the two windows are searched too, up to 800.

**Cost.** One query for each such date, also while a member's clock is far ahead.

**Test.** `test_lookup_searches_every_date_of_a_long_pause`. Without the fix it races with the books, and fails in most runs.
