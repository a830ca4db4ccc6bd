# F287: `kairn hold --file` still waits behind the readers of the projection

Status: open

A model testing the fix of [F279](bug-F279-bulk-hold-behind-scans.md) found it. That fix is incomplete, so the regression of F249's fix remains for the command line. It is minor, because it needs many readers.

**Symptom.** A member had 1,000,000 pending trades, and 64 threads read its projection. A hold file with one dated trade and a column `amount` took 74 s, seven default batches, in which the trade can settle.
With one reader it took 4.3 s, and with the program from the start of the round and 64 readers 5.8 s. With 400,000 trades it took 15.9 s instead of 1.9 s.
A file without terms, or `kairn hold ID`, took 3.2 to 3.6 s instead of 0.3 s. The library's dated `hold_trade` takes 0.2 s.
F279's own case, `instruct_trades` for one dated trade, still takes 3.3 s instead of 1 s or less, and `list_funding_calls` 2.9 s instead of 0.5 s.

**Cause.** A projection keeps one of the 32 permits of `read_responses` while it waits for `read_scan_lock` (`kairn-member/src/node.rs`), so every other read under that limit waits for the queue of scans. `create_protected_routes` (`api/server.rs`) also puts the bulk instructions and the funding calls under that limit.
`fetch_pending_trades` (`kairn/src/commands/back_office/instruction_file.rs`) needs a projection, and then a permit for each page of 50,000 trades.

**Proposed fix.** Give the projection permits of its own, as F270 did for the queued trades. Or let concurrent projections share one scan.

**Not attempted yet.**

**Test.** None yet. The finder's script compares durations, which a test of the project must not.
