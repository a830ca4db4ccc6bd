# F121: without readmission, a deposit of the shortfall settles nothing

Status: fixed

A model testing the members' figures found it, in a random run. The directed case showed in every run.

**Symptom.** A member without securities sold 5 to a funded buyer, and 7 to one without cash. `/v1/pending` gave a shortfall of 5. After a deposit of 5, the first sale still rolled in every batch with `own_securities`,
and the list of shortfalls was empty. The member needed 12. C33 says that a shortfall is the extra cover that would have settled the rolled trades, and I17 that `/v1/pending` has the full shortfalls.
With readmission, the deposit settles the sale. The random run also gave a shortfall in cash to a member that was excluded for securities.

**Cause.** `compute_shortfalls` (`kairn-member/src/books/shortfalls.rs`) gets only the net of the trades whose reason is the member's own shortage. When both parties are excluded in one round, the reason names one of them.
That trade still counts in the position for which the other is excluded, and without readmission that position decides all its trades.

**Fix.** The books also compute the shortfalls of all rolled trades that are not withheld. Without readmission, `/v1/pending` gives the larger amount of each asset. The stream does not say whether readmission is enabled, so the API chooses. A statement's `shortfalls` are documented to cover only its listed trades.

**Cost.** One more net in each batch of a member that is short. It is not stored, so after a restart the smaller amount showed until a batch had settled ([F220](F220-shortfall-after-restart.md)).

**Test.** `test_deposit_of_the_shortfall_settles_the_trade`.
