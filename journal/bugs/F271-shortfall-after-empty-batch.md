# F271: after an overlapping batch without the member's trades, its shortfall is the whole debit

Status: fixed

A model testing the fix of [F262](F262-shortfall-ignores-overlapping-batch.md) found it. It is a regression of that fix. It is minor, and needs no fault.

**Symptom.** A buyer with 65 authorises manually. It authorised 1,000 for the batch of its purchase of 100, which rolled. The next batch had frozen meanwhile, with no trade of the buyer, so it did not answer that call.
`/v1/pending` then gave a shortfall of 100 with the reason `own_cash`, and the projection gave 35. The program from the start of the round gives 35 in both. With a balance of 1,000 and a cap of 70, it is 100 instead of 30.
It lasts until a batch with the backlog settles, and breaks C33 and I17. It showed in 4 of 4 runs. If the buyer also answers the empty call, or funds automatically, the figure is right.

**Cause.** `verify_batch` (`kairn-member/src/books/verification.rs`) now keeps the cover of every batch. That of the empty batch has no authorisation, so its cash cap is 0.

**Fix.** The books keep the earlier cover if a batch neither had the member's rolled trades nor changed its balances.

**Cost.** A node that restarts just then lacks the earlier cover, and gives the higher figure until the next batch settles. The fix of [F285](F285-restart-after-overlap.md) removed that.

**Test.** `test_shortfall_after_a_batch_without_the_members_trades`.
