# F285: a restart after an overlapping batch raises the projected shortfall

Status: open

A model testing the fix of [F278](bug-F278-deposit-during-overlap.md) found it. That fix is incomplete, so the regression of F262's fix remains after a restart.

**Symptom.** As in F278, a dealer deposits its shortfall of 10 while a batch without the backlog awaits funding. After that batch, its projection has no shortfall. It then restarts its node in an orderly way.
The projection and `/v1/pending` now ask for 90 more and for the security, although the trades are covered (I18, C33). By the code, it lasts until a batch with the backlog settles.
It showed in 3 of 3 runs. Without the restart, or with the program from the start of the round, the projection has no shortfall.

**Cause.** `Books::restore_cover` (`kairn-member/src/books/shortfalls.rs`) calls `BatchCover::new` without the batch, which assumes `has_backlog`. The fix of F278 depends on that field, so `has_covered_chain` again takes the chain for blocked.

**Proposed fix.** Store `has_backlog` in the checkpoint's extension. Or assume that it is false after a restart, which only lacks what F186 adds until the next batch with the backlog.

**Not attempted yet.** The second proposal would undo the fix of [F252](bug-F252-restart-lowers-chain-shortfall.md).

**Test.** `test_restart_after_an_overlapping_batch_adds_no_shortfall` in `tests/known_issues` is expected to fail.
