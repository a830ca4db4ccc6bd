# What a batch costs the ledger under rules 6

## Problem

The close of rules 6 had been timed as a library ([close.md](close.md)), but not with calls, statements, matching and the agreements' totals around it. No network can activate
the rules, so `kairn replay --rules 6` now drives the whole ledger. `close_us` ends at the signed result, as on a replica.

## Method

[`experiments/rules-6-cost`](../experiments/rules-6-cost) has the probes and the script. The probes turn on the members' trade events, which a replay otherwise skips.
An idle 32-core AMD EPYC ran each case on its own 2 cores, rules 6 and then rules 5, beside the other cases. The commits before and after the changes below alternated, on seeds 11, 12 and 13; I profiled on seed 1.
Both had the netting library of 87de7f7a, so its later changes are not measured. A figure is the median of batches 6 to 12 (`gridlock`: 3 to 10), and a range covers the three seeds.

Not counted: signatures of commands, the trade-id index, the log and the network. Groups are larger than a live network's: one entry has 16,384 rows. A second submission is a match by number if it
is at least 25 ms late. Every other row has `ignores_conflict`, because a scenario's conflict holds nothing, and so misses the decoder's fast path.

## Where the time goes

`market`, 400,000 trades a batch, 2 cores, in ms.

| Phase | Wall time | CPU time | Limit | Rules 5, wall time |
|---|--:|--:|--:|--:|
| `Freeze` | 22-27 | 39-44 | 3 | 45-52 |
| - netting; grouping; calls; the rest | 13; 3; 5; 3 | 25; 5; 9; 3 | | |
| **`CloseFunding` to the result** | **56-66** | 103-121 | 4; the target is 100 | 1,262-1,418 |
| - cover and exclusion | 9 | 16 | | |
| - securities | 12 | 23 | | |
| - cash | 11 | 18 | | |
| - transfers | 10 | 19 | | |
| - statements, with the Merkle tree | 19 | 34 | | |
| After the signature | 30-31 | 50-51 | 2 | 0 |
| - final totals; `Backlog::apply` and the rest | 11; 19 | 16; 35 | | |
| `Settle` to the events | 2 | 2 | 0.5 | 4 |
| After `Settle` | 6 | 9 | 1 | 147-151 |

The limits are estimates, not measurements: the bytes that a phase must read and write once (40 a trade, 16 a position or transfer, and their encodings), at 10 GB/s a core. No phase is near that,
since each makes several passes and many dependent reads. Nothing here waits for a disk or a network: the gap between the wall time and half the CPU time is serial work.

| CPU time of a trade, µs | prepare | `Admission` | `Settlement` | The phases above | Sum |
|---|--:|--:|--:|--:|--:|
| `market`, rules 6 | 0.46 | 0.55 | 0.47 | 0.54 | 2.0 |
| `market`, rules 5 | 0.56 | 0.33 | 0.78 | 3.96 | 5.6 |
| `market`, rules 6, 1,000,000 trades/s | 0.43 | 0.61 | 0.47 | 0.34 | 1.9 |
| `gridlock` (trusted), rules 6 | 0.30 | 0.25 | 0.35 | 1.4 | 2.3 |
| `gridlock`, rules 5 | 0.21 | 0.15 | 0.25 | 7.9 | 8.5 |

## Targets

| Case | Target | Median close | Slowest close | Rules 5, median |
|---|--:|--:|--:|--:|
| `market` | 100 | 56-66 | 75 | 1,262-1,418 |
| `market`, with 10 million waiting | 100 | 52-56 | 64 | not run |
| A batch in which nothing changed, with up to 10 million waiting | 5 | 1.6-3.6 | | 2.5-2.8, without the 10 million |
| `gridlock` | 500 | 347-385 | 480; 553 before the changes | 2,846-3,262 |

**360 batches** ran once (seed 21, 2 threads), on a shared machine under heavy load, so only the CPU time is comparable. The close took 122 ms of it in batch 6, and 136 ms in batch 360, with 1.7 million
trades waiting: 1.1 times as much, against a target of 1.5. The medians were 135 ms for batches 4 to 8, 154 ms for 61 to 70, and 142 ms for 351 to 360. The wall time was 96 ms at the median and 352 ms at most, so this
run does not show the 100 ms. Batch 361, the first of the drain, took 405 ms of CPU time. The run took 17 GB, mostly for the replay's ids.

| Share of all value that had settled when the load ended, % | Seed 11 | Seed 12 | Seed 13 |
|---|--:|--:|--:|
| `market`, rules 6 / rules 5 | 93.84 / 93.83 | 94.34 / 94.32 | 94.18 / 94.15 |
| `gridlock`, rules 6 / rules 5 | 93.9 / 74.9 | 94.5 / 93.9 | 95.2 / 76.5 |

At 1,000,000 trades/s on 8 cores, the second batch of 10 million trades took 368-450 ms to freeze, 248-258 ms to close, 131-172 ms after the signature and 32-52 ms after `Settle`. Its memory was not measured.

## Changes

Each is in a span of its own, so its gain is that span's. No result changed: every run of one seed settled the same value.

| Change | Span | Before | After |
|---|---|--:|--:|
| The final totals are gathered by shard in parallel, and added in a loop that prefetches | wall time of the totals | 27-32 ms | 10-11 ms |
| | after the signature, at 1,000,000/s | 567-716 ms | 131-172 ms |
| A member's 64 parts are merged by a counting sort on `asset / 64`, after a prefetch | CPU time of the calls | 16 ms | 7-9 ms |
| The same for transfers, and trade changes are sorted by number alone | CPU time of the members' statements | 40-44 ms | 29-30 ms |
| `TradeMap` finds a number by its rank in a bitmap, a match visits it once, and a group prefetches its rows' entries (measured together) | `Admission` | 0.63-0.66 µs | 0.52-0.55 µs |
| | at 1,000,000/s | 0.80-0.81 µs | 0.59-0.64 µs |
| A group's rows are allocated once | prepare | 0.48-0.50 µs | 0.46-0.47 µs |

The whole close of `market` went from 66-69 to 56-66 ms. That of `gridlock` did not change measurably: 312-409 ms before, and 347-385 ms after.

Wrong guesses:

- I expected the statements to be the worst gap. The final totals were as slow, serial, and run before `Settle` can apply.
- I expected the merge to halve the statements. It saved a quarter: encoding and reading the balances remain.
- The first profile understated `Admission`. The replay asks whether a match is expected before it sends one, which loaded the table's entry into the cache. The probes remove that question.

## What stands in the way

- **Netting is two thirds of the close of `market`.** In `gridlock`, the cash step (60-90 ms) and the flow (190-210 ms) use little more than one core, so the 500 ms have almost no margin.
- [close.md](close.md#the-second-version) has the later changes: preparation during funding, less work after the signature, and the count of legs.
- **A trusted trade costs 0.9 µs before the close, against 0.6 µs under rules 5.** The cause is not profiled.
- **`Admission` and `Settlement` are one thread each.** At 0.6 µs a trade, `Admission` ends near 1.6 million trades/s, before its index. In `Settlement`, the hashes of each member's trades and the collector's cash edges lead the profile.
