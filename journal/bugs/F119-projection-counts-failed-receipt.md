# F119: the projection shows no shortfall while a purchase rolls for the member's own cash

Status: fixed

A model testing the members' figures found it, in 2 of 3 random runs. The directed case showed in every run.

**Symptom.** A member without cash bought for 100, and sold for 1,000 to the same counterparty, which had no cash either. In every batch the sale rolled with `counterparty_cash`, and the purchase with `own_cash` and a shortfall of 100.
The projection gave 0 for `shortfall`, `unauthorised`, `worst_case_debit` and `worst_case_shortfall`. A deposit of 100 settled the purchase.
I18 says that `shortfall` is the amount to deposit. `kairn pending` and the warning `uncovered` both send the member to the projection for what is missing, and the member's page shows no other shortfall.
So a member that follows "Funding a batch" in `docs/cli.md` deposits nothing, and its purchase waits for as long as the other member's default lasts. With two counterparties, only the worst-case columns show the amount,
and nothing shows a missing authorisation.

**Cause.** `Exposures::compute` (`kairn-member/src/api/projection.rs`) nets every trade that is not withheld, also one that last rolled because the counterparty lacked cover.

**Fix.** The projection has two cases: every trade settles, or those that last rolled for a counterparty's cover roll again. It gives the larger `shortfall` and `unauthorised`, and the smaller `surplus`. In the worst case, such a trade counts only with its debits.

**Cost.** After the counterparty's deposit, the amount is too high until the next batch has settled the trade. The node cannot see that deposit.

**Test.** `test_projection_shows_the_cash_that_a_rolled_purchase_lacks`.
