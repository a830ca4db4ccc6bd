# F116: after a restart, a repeat with other terms overtakes its queued copy

Status: open

A model testing the fix of [F105](bug-F105-repeat-overtakes-queued-copy.md) found it.

**Symptom.** A trade was `queued` behind a quota, and so was a repeat of it with another amount. The node restarted. The repeat settled, and the first copy was rejected.
Without the restart, the first copy settles.

**Cause.** `finish_fence` stores the rows of a refused group as new chunks, and puts them at the front of their lane. A chunk's id is the index of its first record, so these have higher ids than the chunks behind them.
A start rebuilds the queue in the order of the ids (`outbox/takeover.rs`).

**Proposed fix.** Store the order. After `finish_fence` has put rows at the front of a queue, store that queue's later chunks under new ids too, at least those with a variant, and then empty the old records.
`route_rows` also gives rows new ids, which are above those of later rows in the main queue, so it needs the same.

**Test.** `test_repeat_with_other_terms_does_not_overtake_its_queued_copy_after_a_restart` in `tests/known_issues/test_lane_order.py` is expected to fail.
