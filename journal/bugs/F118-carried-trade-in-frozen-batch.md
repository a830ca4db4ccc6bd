# F118: the projection pays a frozen batch's carried purchase with a collecting sale

Status: fixed

A model testing the fix of [F69](F69-projection-of-frozen-batches.md) found it.

**Symptom.** A purchase of 100 was held for a batch, and released. The next batch froze with it, and its funding call showed a debit of 100, against a balance of 0. A sale of 100 then entered the collecting batch.
The projection gave 0 for `shortfall`, `worst_case_debit` and `worst_case_shortfall`. With a new purchase in place of the released one, the shortfall is 100.
I18 and `docs/member-api.md` say that the shortfall covers each frozen batch, and that no batch can pay with the credit of a later one. It showed in every run.
By the code, a late match or a roll has the same effect, and `surplus`, `unauthorised` and a withdrawal's warning are wrong in the same way.

**Cause.** `Exposures::compute` (`kairn-member/src/api/projection.rs`) takes a trade for frozen only if its number is of a frozen batch. Every earlier trade counts as `Stage::Collecting`, even while a frozen batch carries it.

**Fix.** `Books::iter_pending_with_call` gives each trade the frozen call that has it: its own batch's, one that carries it, or one that retries it before rules 4.

**Cost.** `frozen_net` now includes those trades, and `net` and `trade_count` leave them out while the batch is frozen.

**Test.** `test_frozen_purchase_is_not_paid_with_a_collecting_sale`.
