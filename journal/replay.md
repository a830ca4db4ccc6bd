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

## Taking the ledger's thread off the pool

### Roofline

`generate_scenario.py --batches 6` has 2.4 million trades in 230 MB, and gives 384 MB of results. The whole
command takes 1.6 to 2.3 us of CPU a trade, so two cores allow about 1,100,000 trades/s and eight about
4,000,000. The ledger's thread is serial: 0.73 s of CPU in the profile, set-up included, which allows 3,300,000.

### Changes

Twelve reserved cores of a machine whose other cores were compiling. Each row is the previous one plus its
change, and the two ran alternately. The rows were measured at different times, so compare within a row.

| change | before (s) | after (s) |
|---|--:|--:|
| CSV in blocks of 256 KiB on the pool; names read with two loads | 1.90, 2.25, 1.77 | 1.77, 2.29, 1.51 |
| Groups packed, events decoded and statements opened on the pool | 1.83, 2.11, 1.84 | 2.10, 1.90, 1.98 |
| The trade-id index on its own thread; the planner also plans the set-up; shorter queues | 1.65, 1.67 | 1.11, 1.50 |

The guess that the single CSV thread was the limit was wrong again: the first two changes gained nothing
measurable by themselves. The ledger's thread was idle half the time. For each entry it gave its sharded index
to the pool twice, and those jobs queued behind the parsing and hashing. Now one thread ahead of the ledger
probes the table once per id and hands on a slot number, and the ledger only appends records to a list. The
phase that admits trades fell from 0.96 s to 0.39 and 0.68 s.

A block ends at the last line feed outside quotes. Finding it visits only the quotes, so the `csv` crate still
does all parsing, and `variants` of all five scenario files are read as before. A hand-written splitter for
blocks without quotes was not built: the crate takes about 160 ns a trade, under a tenth of the CPU.

### Result

An idle 32-core machine, f735e81 and e590439 alternately, three runs each, results on its disk. The second
commit also has that day's changes to netting, a second SHA-256 per trade and another allocator. The larger
input is the same file ten times, with new ids. Its six large result files have the same checksum in all runs.

| trades | cores | before (s) | after (s) | million trades/s |
|--:|--:|--:|--:|--:|
| 2,400,000 | 32 | 1.85 to 1.88 | 1.06 to 1.17 | 2.05 to 2.26 |
| 2,400,000 | 8 | 1.54 to 1.67 | 0.98 to 1.05 | 2.30 to 2.46 |
| 2,400,000 | 2 | 2.18 to 2.35 | 2.03 to 2.39 | 1.01 to 1.18 |
| 24,000,000 | 32 | 11.9 to 12.4 | 6.99 to 7.50 | 3.20 to 3.43 |
| 24,000,000 | 8 | 9.5 to 10.3 | 6.56 to 7.07 | 3.40 to 3.66 |

Two cores are bound by CPU and gained nothing. 32 cores are slower than eight, with four times the system time. A
third of a short run is set-up, whose largest part is the ledger crediting the opening balances.

## The contract

A separate Python model checked the result files against the contract: every acknowledgement, position,
transfer, account event, cap and closing balance. It ran on six random scenarios with repeated and invalid ids,
amounts of 2^63 - 1 and events on batch boundaries, through `replay` with and without readmission, and on two
through `simulate`, one with faults. It found no deviation. The contract does not say what happens when a standing
cap would exceed 2^63 - 1; the event is refused.

## Instructions, and generated workloads

### Problem

`market` has two rows a trade, and a hold a millisecond after one trade in 1,000. A hold needs its trade's number, which is known only once the row has
applied, and a cancellation means something else before a row than after it. And 360 batches are 288 million rows, about 30 GB of CSV.

### Design

- **Order.** Ending a window at each instruction would leave about 1,000 rows for 320 groups. That was not built. A window instead has *phases*: an instruction that follows
  a row with its id goes into the next one, with all later rows of that id. Without instructions there is one phase, and the log order is that of 0.6.0.
- **`simulate`** gets the same order by waiting: an instruction for the answers to its id's earlier rows, and a row for its id's earlier instructions.
- **No files.** `replay --workload` takes the generator's rows. `--batches-only` drops the two writers, and keeps the reader idle during a close, because they share the ledger's cores and pool.
- **Generation** was a heap merge of 320 generators, one submission at a time: about a fifth of a replay's CPU time, on one thread. It now generates slices of time, member by member, in parallel.
  `kairn generate` of 2.4 million rows, in turn: 3.0, 3.7 and 3.5 s of user time before, and 2.1, 2.0 and 2.4 s after, with the same bytes.

Four scenarios without the new columns (the example, `peak`, `gridlock`, and `market` without matching and instructions) gave the bytes of the 0.6.0 binary, apart from the timings.
With three batches at 40,000/s, `simulate` and `replay` gave each trade of `market` and of `gridlock` the same status, and the same closing balances.

### The close under rules 5

`kairn replay --workload NAME --batches 20 --batches-only` on two reserved cores. The other cores were compiling, at a load average of 100 to 350, so the times are high and vary.

| workload | `close_us` of batches 1 to 20, in ms | value settled by batch 20; after the drain | whole run; of that from `Freeze` to `Settle` |
|---|---|--:|--:|
| `market` | 214, 1069, 1152, 1686, 2081, 2138, 2734, 2235, 2074, 2087, 2232, 2299, 2697, 2574, 2760, 3402, 2996, 3177, 1956, 2883 | 95.3%; 98.9% | 77 s; 52 s |
| again, with slices | 228, 922, 1203, 1587, 2136, 1692, 1639, 1499, 1776, 1712, 1744, 2148, 2615, 1631, 1663, 2322, 2930, 3304, 2703, 3958 | the same | 67 s; 46 s |
| `gridlock` | 332, 3686, 4595, 5718, 6061, 4708, 4035, 4343, 4264, 5318, 4847, 4356, 4444, 4593, 4083, 5103, 3940, 4894, 4379, 4410 | 82.5%; 100% | 103 s; 95 s |

The shares leave out the cancelled trades, 0.05% of `market`'s. In the second run, symbols of the generator and of this crate took 9% of the CPU time, and sorts, heaps and
hash tables, which the ledger uses too, 8% more. That is 0.4 to 0.7 s a batch, so it will be the larger part once a close takes 100 ms. The ids take 119 bytes a trade.
