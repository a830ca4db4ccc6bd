# The ledger's pipeline: stages, phases and their cost

## Problem

Netting a batch takes tens to hundreds of milliseconds, and acknowledgements must not wait for it. At 1 to 2 million
trades a second, each serial stage has 500 ns a trade at most; the aim was 100 to 150 ns.

## Design

`prepare_entries` is stateless and runs on any number of threads. `Admission` and `Settlement` are serial, and data flows
only from the first to the second.

- Agreement limits need to know what has settled. `Admission` keeps a sum per unsettled batch, and takes the rest from the
  certified backlog list in `Settle`. The sums are only ever reset, never reduced, so saturating 64-bit words are exact.
- Repeats of a trade within one entry get the same lookup index in `prepare`, so `Admission` has no hash table.
- "Is anybody short?" is asked after every entry. A cache would need invalidation by every command that changes cover.
  The search instead resumes at the uncovered debit that it found last, and tries members that have not answered first. It
  costs 0.2 to 0.4 ms per batch of 400,000 trades, in all.
- A member is marked absent only if something rolled or someone was excluded. Otherwise a batch that closes early because
  nobody is short would mark prompt members.
- A leader whose clock is years ahead would move the schedule there for good. A `Freeze` that is earlier than the schedule by
  more than `max_clock_step_ms` therefore moves it back. The ledger's clock itself never goes back.
- Refusing every future trade date as "retry later" would let one mistyped date block a member's sequence window for days. A date is
  refused only if the schedule has reached it, and rejected otherwise. The cost: after an outage of more than a day, a trade that
  arrives before the first `Freeze` is rejected, and must be submitted again.

## Measurements

`cargo run --release -p kairn-ledger --example ledger_cost`, without signatures, index lookups, network or disk. The machine was a
32-core EPYC shared with other builds (load 12 to 14), so the ranges are wide. Three runs each, alternating or side by side.

| change | figure | before | after |
|---|---|--:|--:|
| A new sequence skips the binary search of the 256 stored results | `Admission`, ns a trade at 40,000/s | 284 to 311 | 161 to 208 |
| Trade keys by SHA-256 instead of BLAKE3 | `prepare`, ns a trade at 400,000/s | 278 to 309 | 216 to 261 |
| The table of repeats holds 4-byte indexes instead of 48-byte entries | the same | 208 to 284 | 175 to 191 |
| The collecting batch is allocated at the size of the last | collection, ns a trade at 400,000/s | 50 to 66 | 70 to 75 |

- The sequence window was a surprise: 14% of the profile. At 40,000 trades/s a group has only a few trades, so cache misses per
  command outweigh the work per trade.
- BLAKE3 is slow on a single block, where it cannot use wide vectors. SHA-256 needs the SHA instructions to win; we did not measure a
  processor without them. A non-cryptographic hash would be faster still, but de-duplication would no longer be exact against chosen ids.
- Allocating the batch in advance showed no gain on average. It stays because it avoids copying hundreds of megabytes in mid-batch.

Where that leaves each stage, in the third batch of the `peak` workload, over three runs:

| trades a batch | threads | `prepare` | `Admission` | collection | `Freeze` | `CloseFunding` | `Settle` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 400,000 (before the smaller table) | 1 | 272 to 323 ns | 156 to 213 ns | 64 to 73 ns | 16 to 19 ms | 27 to 31 ms | 6 to 7 ms |
| 400,000 (final, load above 50) | 1 | 499 to 754 ns | 410 to 767 ns | 114 to 218 ns | 22 to 41 ms | 36 to 64 ms | 7 to 48 ms |
| 10,000,000 (final, load above 50) | 8 | 224 to 286 ns | 79 to 102 ns | 57 to 83 ns | 83 to 448 ms | 61 to 152 ms | 15 to 19 ms |

Both serial stages meet the aim at high rates. `prepare` does not, at about half a core for 2 million trades a second, but it is
parallel. With 2% of deliveries short, the three control entries took 115 to 152 ms for 400,000 trades on one thread (two runs), most
of it in `CloseFunding`.

The first batch is slower than later ones, at times several times so: a fifth of all samples were in the kernel, clearing fresh pages.

`SettlementOptions::skips_trade_events` lets a replay omit the events for each trade. Their encoding is the largest item in the
profile of collection; the switch was not timed by itself.
