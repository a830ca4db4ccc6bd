# F278: a deposit of the shortfall during an overlapping batch raises the projected shortfall

Status: fixed

A model testing the fix of [F262](F262-shortfall-ignores-overlapping-batch.md) found it. It is a regression of that fix, and needs no fault. F271 has the same origin.

**Symptom.** A dealer with automatic funding and no cover buys a security for 100 and resells it for 90. Both trades roll, and its shortfall is 10. It deposits 10 while the next batch, which overlapped and so lacks the backlog, awaits funding.
Once that batch has settled, the projection and `/v1/pending` ask for 90 more and for the security, although the trades are covered. It breaks "`shortfall` is the amount to deposit" (I18), and lasts until a batch with the backlog settles.
It showed in 3 of 3 runs. With the deposit after that batch, or with the program from the start of the round, the projection has no shortfall.

**Cause.** `RolledTrades::compute_shortfalls` (`kairn-member/src/books/rolled_trades.rs`) takes each carried trade as tried with `cover`. That is now the cover of a batch that never had them.
It would have paid for the chain, so `has_covered_chain` concludes that a counterparty blocks it, and the receipts do not count.

**Fix.** Only the cover of a batch that had the backlog shows a covered chain.

**Cost.** After an overlapping batch that changed the member's balances, the figures lack what [F186](F186-unrelated-shortfall-hides-another.md) adds, until a batch with the backlog settles. The fix of [F322](F322-shortfall-vanishes-after-overlap.md) removed that.

**Test.** `tests/regressions/funding/test_deposit_during_overlap.py`.
