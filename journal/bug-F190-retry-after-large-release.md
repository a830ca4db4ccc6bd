# F190: after a release of more than 2^19 trades, the retry of a conflicting submission holds one again

Status: open

A model testing the fix of [F147](bug-F147-retried-conflict-undoes-release.md) found it. That fix is incomplete.

**Symptom.** The response to a conflicting row was lost. `release --counterparty` then released 530,000 pending trades, and the call's retry held its trade again (I24, C27). No node restarted.
It showed in 2 of 2 runs, and not with 500,000 trades. The trade only waits, and the result reports the hold.

**Cause.** `RequestOrder::is_released_since` (`kairn-member/src/request_order.rs`) ignores the `floor` of its table. One bulk release has one position, so the eviction removes all its entries so far.

**Proposed fix.** If the first token precedes the floor, end the call with an unknown outcome. Dropping the flag would let a disputed trade settle. Or list it with the restart, as a limit of F147.

**Test.** `test_retry_undoes_no_large_bulk_release` in `tests/known_issues` is expected to fail. No fix was attempted.
