# F262: the shortfall counts cash that an overlapping batch has spent

Status: fixed

A model testing the fixes of [F211](F211-shortfall-ignores-later-withholding.md) and [F220](F220-shortfall-after-restart.md) found it, by comparing an active node with a restarted standby. It is minor, and needs no fault.

**Symptom.** A buyer with 65 had a purchase of 100 that rolled. The next batch was already frozen, so it did not carry that trade, and it settled a purchase of 60. The operator then paused.
`/v1/pending` gave a shortfall of 35, although the balance was 5 and the projection gave 95. After a restart, the same node gave 95. That lasts until a batch with the backlog settles, so for the whole pause.
M8 says that a member's nodes keep the same books, and I17 that `/v1/pending` has the full shortfalls. The test shows it in each run. Random runs with overlapping batches showed it in both directions.

**Cause.** `books/verification.rs` (kairn-member) keeps a batch's cover only if `shortfalls.is_some() || cover.has_backlog`, so a running node keeps that of an earlier batch.
`Books::restore_cover` (`books/shortfalls.rs`) always takes the checkpoint's batch.

**Fix.** The books keep the cover of every settled batch, as a restart does.

**Test.** `test_restart_keeps_the_shortfall_after_overlapping_batches`.
