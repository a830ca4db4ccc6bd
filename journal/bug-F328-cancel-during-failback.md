# F328: a listed cancellation that spans a takeover and a failback reports a queued trade as absent

Status: open

A model testing the fix of [F326](bug-F326-cancel-during-takeover.md) found it. That fix is incomplete. This is no regression: the program from before it gives the same response. Minor.

**Symptom.** A trade was queued behind a full batch. Listed cancellations of it waited for seconds behind each other's scans of 500,000 pending trades, while another member sent commands. Meanwhile a standby was promoted, and the first node was promoted again with `holds_released_trades=true` (`--hold-released`).
The response was 200, with "the member has no such pending trade", instead of "still queued" or `not_active`. The row stays queued at the active node, so it can settle. A back office that repeats only "still queued" misses it (I19).
It showed in 2 of 2 runs, in 23 responses over 25 failbacks. With plain promotions, none had it in 12 failbacks.

**Cause** (from the code). `select_listed_trades` (`kairn-member/src/api/trade_references.rs`) checks only that the role is `Active` after its search. The takeover has cleared `unanswered`, and `finish_takeover` (`outbox/takeover.rs`) rebuilds it only once the cursor reaches `claim_index`.
A plain promotion waits for that cursor in `apply_late_releases` before it publishes the role. With `holds_released_trades` it does not, so the node is active with an empty index. New requests wait in `get_current_node`, but one from before the takeover is past that wait.

**Proposed fix.** After the search, also fail if the node epoch differs from that at the request's role check. Or let `activate` (`role.rs`) wait for `claim_index` at every promotion.

**Why it is open.** No fix was attempted: it was found too late to test one.

**Test.** `tests/known_issues/test_cancel_during_failback.py`, a race.
