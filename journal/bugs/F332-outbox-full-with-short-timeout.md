# F332: a submission with a short `timeout_ms` gets 429 although the outbox has room

Status: fixed

A model checking an earlier tester's lead reproduced it. It is minor, and needs no fault. No trade was lost: the response correctly said that nothing was taken.

**Symptom.** 16 threads submitted with `timeout_ms=0`, and every eighth request had 20,000 trades. 83 of 400 requests got `outbox_full`, with at most 1,000,000 of the 5,000,000 allowed trades queued (S12).

**Cause.** `submit_trades` (`kairn-member/src/api/submission.rs`) limited its wait for the outbox to `timeout_ms`, and reported each expiry as a full outbox. That wait includes `submission_lock`, which an earlier submission holds while it packs its rows.

**Fix.** If the outbox has room when the request reaches it, the wait is `MAX_QUEUEING_TIME` (1 s), as with the default `timeout_ms`. A request that waits longer than that for earlier submissions still gets 429.

**Rejected.** Always waiting 1 s: at a full outbox, a client with a shorter deadline would get an unknown outcome instead of 429.

**Cost.** The response can come up to 1 s after `timeout_ms`.

**Test.** `submission_with_timeout_0_waits_for_an_earlier_submission` in `kairn-member/src/api/freshness_tests.rs`. The same load on real processes then got no 429.
