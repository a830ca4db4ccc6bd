# F69: the projection misjudged frozen batches

Status: fixed

Two models found it, one testing the clients and one checking its leads. With a frozen purchase of 1,000 and a collecting sale of 1,000, the shortfall was 0, and the purchase rolled.
With a daily limit, `unauthorised` was 500 although the trade then settled.

**Cause.** The projection added all nets, as if an earlier batch could pay with a later one's credit. It measured a frozen debit against a daily limit from which it had already subtracted that debit.

**Fix.** It follows the batches in order. The shortfall and the surplus come from the lowest running balance. Each batch has its own cap: the recorded authorisation, or else what the funding policy would
give on that batch's date. `unauthorised` is what all of them need beyond the standing cap, so it now includes a frozen batch that has no answer.

**Test.** `test_frozen_debit_needs_its_own_balance_and_uses_the_daily_limit_once`. `test_projected_amounts_are_the_least_that_settle_every_batch` compares seeded networks, with holds, a suspension, limits and frozen batches, with a model and with what the batches then settle.
