# F186: an unrelated shortfall hides the one that F175 added

Status: fixed (rules 5)

A model testing the fix of [F175](F175-no-shortfall-when-both-are-short.md) found it. That fix is incomplete. Its journal file names the case as a cost, but the manuals do not. It only delays trades.

**Symptom.** In the case of F175, the dealer had also sold another security that it lacked. Its purchase waited with `own_cash`, but `/v1/pending` listed only that other security, and the projection's
`shortfall` of cash was 0. That lasts as long as the unrelated trade fails, and a large member nearly always has one. A deposit of 100 settled the purchase.
It breaks C33, I17 ("the full shortfalls") and I18. It showed in 2 of 2 runs. Without the unrelated sale, both figures are 100.

With enough cash and `batch_cash_limit = 50` instead, the purchase waits with `own_cash`, and `/v1/pending` has no shortfall of cash either. The cause is the cap, and the projection's `unauthorised` shows it.

**Cause.** `list_shortfalls` (`kairn-member/src/api/shortfalls.rs`) and `may_lack_receipt` in `Exposures::compute` (`api/projection.rs`) leave receipts out only if the books have no shortfall in any asset.
The fallback also subtracts only the balance, and not the lesser of balance and cap.

**Fix.** The member can tell the cases apart, one instrument at a time. If its remaining cover pays for some purchases and sales of an instrument together, and they rolled, a counterparty is short too.
No receipt of that instrument's trades then counts, whatever other shortfalls there are (`has_covered_chain` in `books/rolled_trades.rs`). Sets across instruments need no test: if one is covered, so is its part in some instrument.
The amounts and the reasons now use the cap too, so the purchase under `batch_cash_limit = 50` has a shortfall of 50 and `own_not_authorised`.

**Rejected.** Deciding by asset, which overstates a purchase that waits only for the proceeds of a sale without securities. Naming both short parties in the ledger, which watches only one position of a carried trade.
Using the test under rules 4: the seeded test showed 604 in place of 466, because there a covered chain can wait behind another trade. So rules 4, and networks without readmission, keep F175's rule.

**Cost.** The amount is an upper bound for such an instrument, also if the ledger's search ran out of steps. The test tries all trades together, every set of the four oldest purchases and sales, and 49 more of each singly.
A sale for which both parties are short, and which is in no covered chain, still counts with its proceeds until the member has the securities: nothing in the stream shows that. The manual says so.

**Tests.** `test_purchase_that_rolls_for_own_cash_has_a_shortfall`, with another instrument's sale or purchase. `shortfalls_count_no_receipt_of_a_chain_that_waits_for_a_counterparty_too` compares 600 seeded histories with an exhaustive search, and with the batches after a deposit.
The seeded test failed without `has_covered_chain`, and `cap_that_only_sufficed_for_its_batch_causes_no_shortfall` without the cap.
