# F260: after a failed release, a retry reports no hold although its row holds the trade

Status: fixed

A model testing the fixes of [F147](F147-retried-conflict-undoes-release.md) and [F222](F222-conflict-behind-full-batch.md) found it. It needs no fault. It is minor: the trade only waits, and an event reports the hold.

**Symptom.** Under rules 4, a conflicting row was `queued` behind a full batch in a pause. A release of that trade failed after 10 s, with "an earlier submission that may hold the trade is still queued".
Python's `submit_trades` repeated the row, and returned `is_counterparty_trade_held=False` with the reason "already accepted with other terms". The trade was held for the conflict, and did not settle.
C20 says that the answer tells whether the trade was held. `kairn queued` listed the row twice, once with each flag. It showed in 3 of 3 runs. Without the release, the result is `True`.
Under rules 5 it would need a conflicting row that stays queued for 10 s while queries work, which was not tried.

**Cause.** `wait_for_queued_conflicts` (`kairn-member/src/api/queued_conflicts.rs`) calls `add_release_barriers` before it knows that the release will be signed, and nothing undoes that for the trades that it returns as blocked.
The retry's token is then stale, and `is_released_since` drops its flag. It becomes a second row, and gets its own answer and not the first copy's.

**Fix.** `Outbox::begin_releases` records a trade's release, and its barrier, only once no row can hold that trade, under the lock that finds this. A release that fails for a queued row leaves nothing behind, so the retry keeps its flag and joins the first copy.

**Cost.** While a release waits, the node still takes an older submission for that trade, and the release then waits for that one too.

**Test.** `tests/regressions/test_failed_release.py`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs under rules 4. The fix remains, and its test is `failed_release_leaves_no_barrier_for_the_retry_of_a_queued_row`.
