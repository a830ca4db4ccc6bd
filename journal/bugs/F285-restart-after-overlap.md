# F285: a restart after an overlapping batch raises the projected shortfall

Status: fixed

A model testing the fix of [F278](F278-deposit-during-overlap.md) found it. That fix is incomplete, so the regression of F262's fix remains after a restart.

**Symptom.** As in F278, a dealer deposits its shortfall of 10 while a batch without the backlog awaits funding. After that batch, its projection has no shortfall. It then restarts its node in an orderly way.
The projection and `/v1/pending` now ask for 90 more and for the security, although the trades are covered (I18, C33). By the code, it lasts until a batch with the backlog settles.
It showed in 3 of 3 runs. Without the restart, or with the program from the start of the round, the projection has no shortfall.

**Cause.** `Books::restore_cover` (`kairn-member/src/books/shortfalls.rs`) calls `BatchCover::new` without the batch, which assumes `has_backlog`. The fix of F278 depends on that field, so `has_covered_chain` again takes the chain for blocked.

A restart just before that batch settled had the same effect: the books then took it for the only unsettled batch.

**Fix.** If its batch lacked the backlog, the checkpoint ends with the cover that the running node uses. A batch counts as overlapping if the stream has its freeze before the previous statement.
That also removes the costs of [F252](F252-restart-lowers-chain-shortfall.md) and [F271](F271-shortfall-after-empty-batch.md).

**Rejected.** Assuming after a restart that the batch lacked the backlog, which undoes F252. Storing only `has_backlog`, which loses the earlier cover that F271 needs.

**Cost.** Such a checkpoint has a second copy of the balances and caps, and 0.5.0 cannot decode it. A node that goes back then ignores the replicas' copy, and reads its whole stream. Other checkpoints are unchanged.
A checkpoint of 0.5.0 has no cover, so the first start after an upgrade still assumes that its batch had the backlog.

**Tests.** `test_restart_after_an_overlapping_batch_adds_no_shortfall`. `restart_at_any_step_of_overlapping_batches_keeps_the_shortfalls` (kairn-member) restarts from every earlier checkpoint at every step, and compares with the running books and a model.
