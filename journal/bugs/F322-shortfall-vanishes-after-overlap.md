# F322: without readmission, the shortfall disappears after an overlapping batch

Status: fixed

A model testing the fix of [F299](F299-own-reason-without-shortfall.md) found it. That fix is incomplete. It is not a regression: the program from before it never shows this shortfall. It is minor, and needs no fault.

**Symptom.** As in F299, a dealer's sale rolls with `own_securities`, and `/v1/pending` shows a shortfall of 1. The next batch carries the backlog. The one after it overlaps, so it lacks the backlog, and settles an unrelated trade of the dealer.
The sale then still waits with `own_securities`, but `/v1/pending` has no shortfall (C33, I17). `docs/settlement.md` states the upper bound without that exception.
It lasts until a batch with the backlog settles, so with continuous overlap the shortfall alternates between 1 and none. It showed in 4 of 4 runs, and in none if the batch did not overlap.

**Cause.** The overlapping batch changed a balance, so its cover becomes `last_cover`, without `has_backlog`. `has_tried_trades` in `RolledTrades::compute_shortfalls` (`kairn-member/src/books/rolled_trades.rs`) is then false,
so the upper bound is skipped. [F278](F278-deposit-during-overlap.md) records that cost for the figures of F186, but no document does.
The same gap hid the bound of trades that first rolled in a batch without the backlog, and a covered chain under rules 5.

**Fix.** The books keep the batches that last tried the rolled trades (`books/tried_batches.rs`): the last one with the backlog, and each later one without it until a batch carries its rolled trades.
Each is compared with its own trades only, and decides which receipts do not count. The amounts come from the newest cover, so a later deposit lowers them, and never makes a chain look blocked (F278).
A batch in which a new trade rolled for the member's cover now always supplies that cover.

**What failed.** Taking "the net was covered" from the statement's `shortfalls`: those also count a trade whose parties were excluded in one round, whatever its reason. The books net the trades themselves.

**Rejected.** Dropping `has_backlog` from the condition, with no second cover. A member that deposits the amount of [F121](F121-shortfall-without-readmission.md) during the overlap would then be asked for the upper bound.

**Cost.** While batches overlap and the member has rolled trades, the checkpoint ends with up to six more covers, usually one or two, and a computation of the shortfalls scans those trades twice.
0.5.0 cannot decode such a checkpoint, as in [F285](F285-restart-after-overlap.md). Checkpoints of 0.5.0 open as before. A batch that the member did not authorise decides nothing for later ones.

**Tests.** `overlapping_batches_keep_the_shortfall_between_two_exclusions` and `batch_without_the_backlog_keeps_a_covered_chain` (kairn-member) fail without the fix, and include restarts.
`deposit_before_a_batch_without_the_backlog_shows_no_covered_chain` guards F278. The case that first showed the bug passes on real processes.
