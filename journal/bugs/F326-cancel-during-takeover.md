# F326: a listed cancellation that is in progress at a takeover reports a queued trade as absent

Status: fixed

A model testing the fix of [F312](F312-cancel-during-acceptance.md) found it. That fix is incomplete, and this is no regression: before [F301](F301-queued-trade-reported-absent.md), every such cancellation had this answer. Minor. The window is a few milliseconds.

**Symptom.** A trade was queued behind a full batch. A standby was promoted while the active node handled a listed cancellation of that trade. The response was 200, with "the member has no such pending trade", instead of "still queued" or `not_active`.
The row stays in that node's outbox without a cancellation. A failback sends it, and so does the submission of `/v1/queued` to the active node, so it can settle. A back office that repeats only "still queued" misses it (I19).
With continuous cancellations, 8 responses had it in 54 takeovers, and none at a failback or without a takeover. The test failed in 2 of 3 runs.

**Cause.** `instruct_trades` (`kairn-member/src/api/instructions.rs`) checks the role only before the selection. `OutboxState::fail_requests` (`outbox/takeover.rs`) clears `unanswered` when the node is superseded, although the rows stay.
`find_queued_indexes` (`api/trade_references.rs`) reads that index, and so finds nothing. No command is sent, so nothing else notices the takeover. For the same reason, `GET /v1/trade` at a superseded node says "no trade" for a row that its `/v1/queued` lists.

**Fix.** `select_listed_trades` checks the role again after it has searched the outbox, so the request gets `not_active`. `GET /v1/trade` at a superseded node still does not find its queued rows.

**Test.** `tests/regressions/standby/test_hold_during_takeover.py`. It repeats a race, so it can miss the bug.
