# F328: a listed cancellation that spans a takeover and a failback reports a queued trade as absent

Status: fixed

A model testing the fix of [F326](F326-cancel-during-takeover.md) found it. That fix is incomplete. This is no regression: the program from before it gives the same response. Minor.

**Symptom.** A trade was queued behind a full batch. Listed cancellations of it waited for seconds behind each other's scans of 500,000 pending trades, while another member sent commands. Meanwhile a standby was promoted, and the first node was promoted again with `holds_released_trades=true` (`--hold-released`).
The response was 200, with "the member has no such pending trade", instead of "still queued" or `not_active`. The row stays queued at the active node, so it can settle. A back office that repeats only "still queued" misses it (I19).
It showed in 2 of 2 runs, in 23 responses over 25 failbacks. With plain promotions, none had it in 12 failbacks.

**Cause** (from the code). `select_listed_trades` (`kairn-member/src/api/trade_references.rs`) checks only that the role is `Active` after its search. The takeover has cleared `unanswered`, and `finish_takeover` (`outbox/takeover.rs`) rebuilds it only once the cursor reaches `claim_index`.
A plain promotion waits for that cursor in `apply_late_releases` before it publishes the role. With `holds_released_trades` it does not, so the node is active with an empty index. New requests wait in `get_current_node`, but one from before the takeover is past that wait.

**Fix.** `OutboxState::check_row_index` fails while the outbox has rows that `unanswered` may lack: the node is not active, has stopped, or has not finished a takeover. It runs under the same lock as each search of that index for an instruction.
The request gets `not_active` or 503. Three other searches had the same mistake, and use the check too:

- A single instruction got 404 "no trade" instead of "still queued" (`find_trade_to_instruct`).
- An id without a date was not found to be ambiguous with a queued row, so its pending trade was instructed (`find_ids_reused_by_rows`).
- A withdrawal skipped its row, and reported "no such pending trade" (`withdraw_rows`). It now gets 504.

`GET /v1/trade` is unchanged: in those states, it does not find a queued row.

**Rejected.** Comparing node epochs: a request that waits in `get_current_node` during the failback reads the new epoch at its role check. Waiting for `claim_index` at every promotion: lagging books would then delay `--hold-released`.

**Cost.** The caller repeats such a request.

**Test.** `kairn-member/src/api/failback_tests.rs`. Two runs of the original race on real processes, with 12 failbacks each, gave nine 503 responses and no wrong one. The previous program failed it.
