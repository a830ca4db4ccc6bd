# F131: after a clock correction, the repeat of a future-dated trade is rejected

Status: fixed

A model testing the ledger noted it, and a test reproduced it.

**Symptom.** While the replicas' clocks were days ahead, a trade with such a date was accepted. After `RewindClock` its repeat gets `DateOutsideWindow`, although the trade is pending or has settled.
A back office that missed the first answer may book it again under today's date. A look-up with the `trade_date` finds it.

**Cause.** The date is the first rule of a row, before the search for its id.

**Fix.** From rules 5, a row with a date after the window gets `Duplicate` if it repeats a trade. So the counterparty can also match such a trade. Every other row of that date is still rejected.
The auditor checks a claim for each such rejection, but only on dates that have a trade, so that arbitrary dates cost it no memory.

**Limit.** The results of rules 4 cannot change, so the fix needs the activation of rules 5.

**Tests.** `repeat_of_a_trade_that_a_wrong_clock_admitted_is_a_duplicate_after_the_rewind` (kairn-ledger), `repeat_of_a_future_dated_trade_is_a_duplicate_from_rules_5` (kairn-audit).
