# F190: after a release of more than 2^19 trades, the retry of a conflicting submission holds one again

Status: fixed

A model testing the fix of [F147](F147-retried-conflict-undoes-release.md) found it. That fix is incomplete.

**Symptom.** The response to a conflicting row was lost. `release --counterparty` then released 530,000 pending trades, and the call's retry held its trade again (I24, C27). No node restarted.
It showed in 2 of 2 runs, and not with 500,000 trades. The trade only waits, and the result reports the hold.

**Cause.** `RequestOrder::is_released_since` (`kairn-member/src/request_order.rs`) ignores the `floor` of its table. One bulk release has one position, so the eviction removes all its entries so far.

**Fix.** If the first token precedes the floor, the retry is checked against the books, like [one across a restart](F147-retried-conflict-undoes-release.md), and gets 409 `conflicts_with_release`.

**Rejected.** Dropping the flag would let a disputed trade settle. A table without a bound would keep 32 bytes or more for each trade of the largest release.

**Test.** `test_retry_undoes_no_large_bulk_release`. Since F292 the node records that many releases, so the test expects a rejection without a hold. No test on real processes reaches an eviction, which takes over 4 million trades.
