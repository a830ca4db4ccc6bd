# F239: the rejected repeat of an old, settled trade invites a second entry

Status: fixed

A model testing the core named it as a limit of [F210](F210-repeat-below-retention-floor.md), and another reproduced it on real processes.

**Symptom.** A trade rolls for six days, and settles. Its repeat gets `rejected: trade_date is outside the retention window`. A back office that corrects the date creates a second trade.

**Cause.** The network forgets the ids of dates below the retention floor, so it must reject the row (C30). The reason did not say that the trade may exist.

**Fix.** The reason says that an earlier submission may have settled, and to check the statements first. The status is still `rejected`, so a program that ignores the reason is not protected.

**Rejected.** A search of the member's archive, which has no index by id: each mistyped date would read every later statement.

**Test.** `test_repeat_of_a_settled_trade_is_a_duplicate_and_another_rejection_names_the_risk` in `tests/regressions/outbox/test_repeat_below_retention_floor.py`.
