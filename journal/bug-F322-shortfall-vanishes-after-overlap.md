# F322: without readmission, the shortfall disappears after an overlapping batch

Status: open

A model testing the fix of [F299](bug-F299-own-reason-without-shortfall.md) found it. That fix is incomplete. It is not a regression: the program from before it never shows this shortfall. It is minor, and needs no fault.

**Symptom.** As in F299, a dealer's sale rolls with `own_securities`, and `/v1/pending` shows a shortfall of 1. The next batch carries the backlog. The one after it overlaps, so it lacks the backlog, and settles an unrelated trade of the dealer.
The sale then still waits with `own_securities`, but `/v1/pending` has no shortfall (C33, I17). `docs/settlement.md` states the upper bound without that exception.
It lasts until a batch with the backlog settles, so with continuous overlap the shortfall alternates between 1 and none. It showed in 4 of 4 runs, and in none if the batch did not overlap.

**Cause.** The overlapping batch changed a balance, so its cover becomes `last_cover`, without `has_backlog`. `has_tried_trades` in `RolledTrades::compute_shortfalls` (`kairn-member/src/books/rolled_trades.rs`) is then false,
so the upper bound is skipped. [F278](bug-F278-deposit-during-overlap.md) records that cost for the figures of F186, but no document does.

**Proposed fix.** Decide whether the net was covered, and which instruments are blocked, with the cover of the last batch that had the backlog. Compute only the amounts from the newest cover.
The checkpoint would then need both covers, or that decision. At least state the exception in `docs/settlement.md`.

**Why it is open.** No fix was attempted. It needs a second cover in the checkpoint, and earlier changes of that cover caused F252, F278 and F285. `docs/settlement.md` states the exception.

**Test.** `tests/known_issues/test_shortfall_after_overlap.py`.
