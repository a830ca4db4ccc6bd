# F491: after a corrected jump of the clocks, a member node takes later dates as due

Status: fixed

A model found it with the exact check of projections in `tools/promise_check`. Nothing settles early.

**Symptom.** The network has no calendar. A majority's clocks jump 30 days ahead, nobody confirms that time, and the operator follows the runbook for a wrong clock. A sale for 100 that is due in two days
then counts in the projection's `net`, so a shortfall can be too low. `dates` is empty, and `/v1/fails` lists the sale. That lasts until the wrong date arrives, also on a rebuilt node and under a later calendar.

**Cause.** Without a calendar, the books take each call's close as the opening of its date, and their due date never falls. The ledger's due date follows only confirmed times, and no event has it.

**Fix.** `DateNotDue` precedes a call whose date is not due, and the books open no date for it. An event at each change of the due date would also have needed one for each new member.

**Test.** `tests/regressions/funding/test_due_date_after_clock_jump.py`.
