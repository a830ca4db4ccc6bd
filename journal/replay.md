# Replay

## Problem

`kairn replay` should reach 2,000,000 trades/s from CSV, with the same bytes on every run. That is 500 ns
per trade for reading it, running the ledger and writing about four result rows.

## Design

One group per row would cost more than the trade, so rows are grouped by submitter. That reorders
them, which matters only when an id repeats. Ending a group at each repeat would collapse when both
parties submit every trade. Instead, repeats follow all first rows of their window; their results do
not depend on their order. Commands are unsigned, since they never leave the process.

## Measurements

32 shared cores, under a load average of 12 to 19. The scenario is
`examples/generate_scenario.py --batches 12`: 4.8 million trades and 1.4 million balances. The three
versions ran alternately, twice.

| version | seconds |
|---|--:|
| Five pipeline threads, windows of 65,536 rows | 7.31, 4.62 |
| Windows of 16,384 rows | 5.28, 4.60 |
| Also: ids hashed on the pool, a sharded index, result files written in parallel, quicker parsing | 2.94, 3.65 |

The last changes were measured only together. By thread, the profile went from 4.1, 3.4, 3.2 and 2.4 s
(ledger, planner, results, reader) to 1.8, 0.7, 0.8 and 1.7 s. The first guess, that CSV parsing would be
the limit, was wrong: cache misses in hash tables and page zeroing cost more. Now the reader and the
ledger are level, and a quarter of the reader's time is the ISIN lookup.

With that file repeated to 24 million trades, six runs under load averages of 25 to 65 gave 1.23, 1.49,
2.21, 2.14, 1.74 and 1.90 million trades/s, in 3.0 GB. An idle machine was not available. With batches of
3,000 trades it does 340,000 to 400,000 trades/s (two runs), since every batch has a call, an
authorisation and a statement for each of 320 members.
