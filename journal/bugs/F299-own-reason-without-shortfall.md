# F299: without readmission, a trade rolls for the member's cover, but no shortfall is shown

Status: fixed

A model testing the member node suspected it. It showed in 3 of 6,000 random histories of the books, and one of those repeated on real processes. It is minor, and needs no fault.

**Symptom.** A dealer with one security sold one to each of two buyers, and bought one. The first sale rolled in every batch with `own_securities`, and the other trades with `counterparty_cash`.
`/v1/pending` had no shortfall, which breaks C33 and I17.

**Cause.** Members are excluded in rounds. The dealer was short after the exclusion of its seller, and before that of the second buyer. Its security covers the first sale alone, and also the net of all three trades.
Those are the two sets that the fix of [F121](F121-shortfall-without-readmission.md) compares with the cover. The upper bound for trades that roll although their net is covered counted only the trades with the member's own reason.

**Fix.** Without readmission, that bound counts the debits of every trade that rolled for either party's cover (`kairn-member/src/books/rolled_trades.rs`).

**Cost.** The figure can exceed the least deposit, because no statement gives the order of the exclusions. If another shortfall exists, this one shows only once that is covered.
The projection's `shortfall` assumes that the counterparties are all short or all funded, so here only its worst case has the amount.

**Test.** `member_that_is_short_only_between_two_exclusions_has_a_shortfall` (kairn-member).
