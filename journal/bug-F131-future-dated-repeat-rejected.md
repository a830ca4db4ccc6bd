# F131: after a clock correction, the repeat of a future-dated trade is rejected

Status: open

A model testing the ledger noted it, and a test reproduced it.

**Symptom.** While the replicas' clocks were days ahead, a trade with such a date was accepted. After `RewindClock` its repeat gets `DateOutsideWindow`, although the trade is pending or has settled.
A back office that missed the first answer may book it again under today's date. A look-up with the `trade_date` finds it.

**Cause.** The date is the first rule of a row, before the search for its id.

**Proposed fix.** For a date after the window, search the index first. That changes the documented order of the rules, and the auditor must then check a claim for each such rejection. It was not built.

**Test.** `repeat_of_a_trade_that_a_wrong_clock_admitted_is_a_duplicate_after_the_rewind` (kairn-ledger) is expected to fail.
