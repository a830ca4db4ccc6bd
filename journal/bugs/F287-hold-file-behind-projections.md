# F287: `kairn hold --file` still waits behind the readers of the projection

Status: fixed

A model testing the fix of [F279](F279-bulk-hold-behind-scans.md) found it. That fix is incomplete, so the regression of F249's fix remains for the command line. It is minor, because it needs many readers.

**Symptom.** A member had 1,000,000 pending trades, and 64 threads read its projection. A hold file with one dated trade and a column `amount` took 74 s, seven default batches, in which the trade can settle.
With one reader it took 4.3 s, and with the program from the start of the round and 64 readers 5.8 s. With 400,000 trades it took 15.9 s instead of 1.9 s.
A file without terms, or `kairn hold ID`, took 3.2 to 3.6 s instead of 0.3 s. The library's dated `hold_trade` takes 0.2 s.
F279's own case, `instruct_trades` for one dated trade, still takes 3.3 s instead of 1 s or less, and `list_funding_calls` 2.9 s instead of 0.5 s.

**Cause.** A projection keeps one of the 32 permits of `read_responses` while it waits for `read_scan_lock` (`kairn-member/src/node.rs`), so every other read under that limit waits for the queue of scans. `create_protected_routes` (`api/server.rs`) also puts the bulk instructions and the funding calls under that limit.
`fetch_pending_trades` (`kairn/src/commands/back_office/instruction_file.rs`) needs a projection, and then a permit for each page of 50,000 trades.

The response to a withdrawal, which has a projected shortfall, waited in the same queue of scans.

**Fix.** Projections have 32 permits of their own. Concurrent projections and withdrawals share the first scan that starts after their arrival, so the queue has at most one of them.
Permits alone would leave a file with terms, a look-up without a date and a withdrawal behind 32 scans.

With 1,000,000 pending trades on a heavily loaded machine, in one run each:

| request | no reader | 64 readers, before | 64 readers, after |
|---|---|---|---|
| `list_funding_calls` | 0.0 s | 5.5 s | 0.0 s |
| withdrawal | 0.4 s | 7.9 s | 1.0 s |
| `kairn hold ID` | 0.5 s | 4.7 s | 0.6 s |
| `instruct_trades` | 1.3 s | 5.4 s | 2.5 s |
| `kairn hold --file` with amounts | 9.8 s | over 90 s | 19.7 s |

**Cost.** Up to 32 more responses are in memory. Each page of pending trades can still wait for one scan. The limit of [F270](F270-hold-file-waits-for-downloads.md), two slow downloads of `/v1/queued`, remains.

**Tests.** `lists_do_not_wait_for_the_permits_of_projections`, and those of `api/shared_scan.rs` (kairn-member).
