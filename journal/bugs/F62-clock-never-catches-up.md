# F62: with `max_clock_step_ms` equal to the interval, the clock never catches up

Status: fixed

**Found by** a model testing the core ledger.

**How it showed.** After an outage of three days, today's trades were still refused 300 batches later.

**Cause.** The clock gains only the excess of the step over the interval, and an excess of 0 was legal.

**Fix.** Rules 5 require twice the interval, so the clock catches up within the length of the outage. `activate-rules` checks the current values ([F117](F117-rejected-activation-after-going-back.md)).
`operator parameters` applies that limit under any rules, and raises the step if only the interval is given.
A larger step than the parameter was rejected, because the parameter is a promised bound.

**Cost.** An interval above 30 minutes needs a larger step than the default.

**Test.** `rules_5_need_a_clock_step_that_catches_up` (kairn-ledger), and `the_clock_step_stays_at_twice_the_interval_under_earlier_rules` (kairn).
