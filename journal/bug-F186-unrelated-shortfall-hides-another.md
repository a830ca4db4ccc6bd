# F186: an unrelated shortfall hides the one that F175 added

Status: open

A model testing the fix of [F175](bug-F175-no-shortfall-when-both-are-short.md) found it. That fix is incomplete. Its journal file names the case as a cost, but the manuals do not. It only delays trades.

**Symptom.** In the case of F175, the dealer had also sold another security that it lacked. Its purchase waited with `own_cash`, but `/v1/pending` listed only that other security, and the projection's
`shortfall` of cash was 0. That lasts as long as the unrelated trade fails, and a large member nearly always has one. A deposit of 100 settled the purchase.
It breaks C33, I17 ("the full shortfalls") and I18. It showed in 2 of 2 runs. Without the unrelated sale, both figures are 100.

With enough cash and `batch_cash_limit = 50` instead, the purchase waits with `own_cash`, and `/v1/pending` has no shortfall of cash either. The cause is the cap, and the projection's `unauthorised` shows it.

**Cause.** `list_shortfalls` (`kairn-member/src/api/shortfalls.rs`) and `may_lack_receipt` in `Exposures::compute` (`api/projection.rs`) leave receipts out only if the books have no shortfall in any asset.
The fallback also subtracts only the balance, and not the lesser of balance and cap.

**Proposed fix.** Decide for each asset: if a trade waits for the member's own cover of an asset in which the books show no shortfall, count that asset's debits without the receipts of rolled trades.

**Why it is open.** That fix would overstate an ordinary case: a purchase that waits only for the proceeds of a sale whose securities the member lacks. The two cases differ only in the counterparty's cover, which the node cannot see.
Only the ledger could tell, by naming both short parties of a carried trade. That was not built.

**Test.** `test_purchase_that_rolls_for_own_cash_has_a_shortfall` in `tests/known_issues` is expected to fail.
