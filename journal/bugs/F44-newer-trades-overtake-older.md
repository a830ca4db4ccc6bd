# F44: newer trades take a member's cover ahead of older ones

Status: fixed (rules 5)

**Found by** models testing the core ledger and recovery.

**How it showed.** A buyer had 1,100 purchases from a seller without securities, and then 40 from a funded one. Each deposit paid for a new purchase, never for one of the 40.
In a case of five trades, a newer sale settled although the older one between the same parties fitted in its place.

**Cause.** The 1,100 used up the retry's budget and probes, so readmission never saw the 40. In the small case, readmission dropped both sales, and its third step, which ignores age,
brought back the newer.

**Fix.** The search of [F43](F43-carried-chain-never-settles.md) may also repair a position by rolling settled debits of a newer batch, newest first, except between two survivors of exclusion.
A trade that could get its cash, but lacks securities, moves to its seller's queue, so it no longer uses the buyer's budget.

**Rejected.** Ranking by age in readmission's third step: that step exists to recover newer trades from an old one that can never be funded. Refunding the budget for a trade that looks
undeliverable: that is known only after the resolution.

**Cost.** An older trade can replace a more valuable newer one, as the rules say. See F43 for the work. Rules 4 keep the bug.

**Tests.** `older_purchases_get_the_cash_behind_purchases_that_lack_securities` and `older_sale_replaces_a_newer_one_after_readmission_dropped_both` (kairn-ledger), which also show
the wrong result of rules 4, and the naive check in kairn-netting's `waiting`.
