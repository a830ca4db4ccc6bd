# F120: in a pause over midnight, the projection uses yesterday's daily limit

Status: fixed

A model testing the fix of [F47](F47-late-batch-has-earlier-date.md) found it. That fix caused it.

**Symptom.** A member had used its `daily_cash_limit` of 100, and the network was paused until after midnight. With a new purchase of 100, the projection said that nothing of the limit remained, and that 100 was `unauthorised`.
After the resumption, the purchase settled under the new day's limit. I18 says that `unauthorised` is the amount to authorise. A member that does so leaves an unused standing cap, with which the day's debits can exceed
the limit that it intended. It showed in every run.

**Cause.** `read_exposures` (`kairn-member/src/api/projection.rs`) dates the collecting batch by `next_close_ms`, which is the missed close. Under rules 5, a batch that freezes on a later date has the date of its `Freeze`.

**Fix.** The collecting batch has the date of the later of its close and the node's clock. Before rules 5, the late batch gets no cash, and the trade settles in the next one under the same limit.

**Test.** `test_projection_uses_the_daily_limit_of_the_date_of_the_freeze`.
