# F292: a cancellation or release of over 524,288 trades fails its later rows with a false reason

Status: fixed

A model testing the command line and the Python client found it. It needs one command, and no fault.

**Symptom.** In a pause, 700,000 trades were `queued`. `kairn cancel --file` withdrew 600,000, and reported "the member has no such pending trade" for the other 100,000.
Those were still in the outbox, so they settle after the pause, although the answer says that there is nothing to cancel. Python's `instruct_trades("cancel", ...)` does the same from trade 550,001 on.

`kairn release --file` with 700,000 ids without dates released 600,000, and reported "the id exists on several dates; pass trade_date" for the rest. Each id had one date.

That breaks I9, I14 and I19 (a failure has its true reason), "any number of pending trades" of the Python client, and "A bulk instruction does the same" in `docs/member-api.md`. It showed in every run; 500,001 trades pass.

**Cause.** Both clients send all requests of one list under one order token. Each release, and each rejection of a withdrawn row, adds an entry to `RequestOrder::submission_barriers`
at a new position, which is after that token. Above `MAX_RECORDED_CHANGES`, `ChangeTable::record_change` (`kairn-member/src/request_order.rs`) raises `floor` above the token, and `check_submission` then fails for every trade.
Two callers take that failure for a fact about the trade:

- `QueuedTrades::find_rows` (`api/queued_trades.rs`) leaves the row out, so the trade gets `NOT_PENDING`.
- `find_ids_reused_by_rows` (`api/trade_references.rs`) reports `AMBIGUOUS`.

A request that is concurrent with 262,144 other releases or rejections can get the same false answers.

**Fix.** Each table now holds 4,194,304 entries, so the last 2 million are always kept. Beyond that, both callers fail the request with `stale_order_token` instead of giving a trade a false reason (`RequestOrder::check_barrier_floor`).
Eviction by age would keep the tables smaller, but needs a clock and a second limit.

**Cost.** The tables are not freed while the process runs. They take 33 to 82 bytes an entry: about 0.9 GB, by calculation, once a node has released 4 million trades. A file with over 2 million rows can fail part of the way, and must then be split.

**Test.** `release_of_two_million_trades_refuses_no_request_for_another_trade` (kairn-member). The two cases above pass on real processes. The error beyond the new limit has no test in the two callers.
