# F249: concurrent bulk instructions still scan the backlog together, and exclude a funded member

Status: fixed

A model testing the fix of [F228](F228-undated-lookups-exclude-member.md) found it. It only delays trades.

**Symptom.** With F228's set-up (1,000,000 pending trades, one core, a funding timeout of 1 s), 64 threads called `instruct_trades("hold", ...)` for one dated trade. All six funded trades rolled until the calls ended, for up to 13 batches (C9, C13).
With `hold_trade` none rolled. F228's journal file says that bulk instructions run one at a time.

**Cause.** The fix changed the wrong call: `scan_books` is in `wait_for_queued_conflicts`, which scans nothing. These scans still use `read_books`: both calls of `find_pending` and `select` in `api/trade_references.rs`,
`find_numbers` in `api/id_holds.rs` and `api/queued_trades.rs`, and the new `find_verdicts` in `api/expired_trades.rs`, which each submission with an expired date runs twice.

**Fix.** Those calls use `scan_books`, and `wait_for_queued_conflicts` does not.

**Test.** `scans_of_the_books_run_one_at_a_time` covers the mechanism. `each_scan_for_an_instruction_or_an_expired_row_waits_for_other_scans` holds the lock, and counts how often each caller waits for it.
It failed for each of the six calls, when that one used `read_books`. The finder's script passes with the fix.
