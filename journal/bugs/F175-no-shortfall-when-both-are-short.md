# F175: every shortfall is 0 while a purchase rolls for the member's own cash

Status: fixed

A model testing the fix of [F119](F119-projection-counts-failed-receipt.md) found it, in a random run. That fix is incomplete. It only delays trades.

**Symptom.** A dealer without cash or securities bought 1 for 100, and sold 1 for 110 and 1 for 120 to a customer without cash. The supplier then got its security, and the dealer held the second sale.
From then on the purchase waited with `own_cash`, and the first sale with `own_securities`. `/v1/pending` had no shortfall, and the projection's `shortfall` was 0 in both assets. A deposit of 100 settled the purchase.
It breaks C33, I17 and I18, as F119 did. It showed in 2 of 2 runs, and in 4 of 48 random orders of these steps. Without the first sale, both figures are 100.

**Cause.** If both parties lack cover, a carried trade's reason can name either, and stays until that position has cover. `Exposures::compute` (`kairn-member/src/api/projection.rs`) leaves a receipt out of `Case::ShortagesLast` only if its reason names the counterparty.
`compute_shortfalls` (`kairn-member/src/books/shortfalls.rs`) also nets the trades that rolled for the member's cover. The two trades net to a credit, although the ledger has just shown that they cannot settle together.

**Fix.** If trades wait for the member's own cover although the books show no shortfall for their net, `/v1/pending` and the projection count their debits without their receipts.

**Cost.** That is an upper bound. In this case a read of the shortfalls scans the rolled trades. While the net does show a shortfall, a deposit of it can reveal a further one in the next batch.

**Test.** `test_purchase_that_rolls_for_own_cash_has_a_shortfall`.
