# The path from the close of a batch to its finality

## Problem

On separate machines, `market` at 40,000/s had a finality p99 of 268 to 370 ms, against a target of 250 and a limit near 65 ([market-rules-6.md](market-rules-6.md)). `Freeze` took 38 to 54 ms, the close 71 to 124,
and the members' verification 46 to 77. At 500,000/s the close stopped `Settlement` for 1.5 s.

## Method

`kairn replay --workload market --batches-only`, without LTO, on a 32-core host that was shared with compilers (load 30 to 45). Temporary marks gave the time until each entry's events were published, and `perf`
gave the processor time between the marks. Equal work varied by a third, so versions alternated. Unless a section says otherwise, each change left the settled value of every batch as it was.

## `Freeze`

A profile of the first version, on 4 cores at 400,000 trades and on 8 cores at 10 million:

| Processor time, ms | 400,000 | 10 million |
|---|--:|--:|
| Sorting the trades into slots, which only the close needs | 27 | 1,090 |
| Listing the late and the omitted trades, on one thread | 4 | 77 |
| Grouping, encoding and hashing the positions | 20 | 90 |

The plan was to net the batch while it collects. But a call lists every position, and 400,000 trades of `market` have about as many, so a running net would save only the netting, and not the encoding. It would also cost every
trade two cache misses, or a background job that a withdrawal can invalidate. The profile showed that most of `Freeze` was not netting at all. So the calls now leave first:

- **Positions come straight from the collector.** A bitmap of (member, instrument) with ranks numbers a shard's positions in the order of the calls. It needs no sort, and two sequential passes.
- **The trades are sorted, and the members' digests finished, after the calls are published,** while the members answer. The sort uses the same bitmap, and moves each trade once instead of reading it through two indexes.
- **The lists are built in ranges of numbers,** in parallel. The statements use the same code.

## The close

| Option | Gain by itself, in processor time at 400,000 trades |
|---|---|
| Encoding transfers and balances without a branch on each varint's length, and copying the sets of numbers | 11 to 6 ms |
| Merging the late and omitted trades, which are in order, instead of sorting them with the changes | 8.3 to 5.9 ms of sorting, and 2.4 ms that were serial |
| Removing the netting library's own checksum of the backlog, which no statement used | 3.5 to 1.4 ms, and 2.4 ms of serial work after `Settle` |
| Asking once for each position, not for each trade, whether a waiting trade could fund it | 5.3 to 3.6 ms |
| Counting legs with one table of pairs, during funding | 8.2 to 1.4 ms |
| Starting the largest shards and members first | Not separated from the noise |

**Netting's pool has all the cores.** It had half, to protect acknowledgements, but its threads already have a lower priority.

| Wall time on 4 cores, ms; median of batches 5 to 8, two runs | Before | After |
|---|--:|--:|
| `Freeze` until the calls are published | 18.5, 22.2 | 11.0, 8.5 |
| The rest of `Freeze` | | 7.3, 6.5 |
| `CloseFunding` until the signature | 47.7, 52.5 | 36.7, 29.7 |
| After the signature | 5.0, 5.3 | 2.5, 2.2 |
| After `Settle` | 23.1, 31.8 | 19.0, 15.5 |

## The dealer's verification

A live run on one host showed 11 ms of processor time for the dealer's call and 12 ms for its statement, at 40,000 trades/s. Both already read only the listed trades and the positions. The time was cache misses: searching
the rows, reading each listed row, and a hash table of nets that was then sorted. A large net is now an array, rows are prefetched, and holds are checked from the shorter of the two lists.

| `books_benchmark 120000 7000000 1000`, side by side, ms | Before | After |
|---|--:|--:|
| A funded call | 4.3 | 2.5 |
| A statement with 3% of fails, until it is verified | 11.5 | 13.1 |
| The statement that settles 7.1 million waiting trades, until it is verified; until it is booked | 716; 1,356 | 360; 864 |

The second row did not improve, and its difference is within the noise. Most of it is the 60,000 transfers and balances, which every statement has.

## The end of an outage

`ledger_cost --workload dealer-default --outage-batches 60 --batches 63 --threads 4 --no-books`, seed 1, on shared cores. Batch 62 settles 7.5 of 7.6 million trades. The other members have little spare cash, so most of them run short.

| Version | Close, ms | Settled value | Where the time went |
|---|--:|--:|---|
| Before | 4,229 | 31,195.2 billion | first touch of new pages 1,790; the serial removal 800; the flow on all 7.6 million trades 600, and 1,300 of those page faults |
| The flow gets the blocked trades and a sample of the selected ones, of eight times their value | 2,586 | 31,186.3 | the serial removal 1,150; the flow 200 |
| A short member ranks a sample of its purchases: 512, with 32 times its deficit | 2,422 | 31,184.8 | |
| The same with 8 times its deficit | 1,776 | 31,179.8 | |

The first guess was that the sample's minimum length mattered. Lengths of 32 to 1,024 made little difference, because a deficit of 3% of the purchases, times 32, is all of them. The old rule had ended a sample only on
*new* harmless purchases, which an outage's batch hardly has. The price is 0.05% of the value, which rolls to the next batch.

With the sample at every size, rows of the settled-share table moved by up to 0.014 points by count, and with 4 times the deficit by 0.05. So it applies only from 2^20 trades, and that table is unchanged.

A hold of a trade in the closed batch made `Backlog::apply` run before `Settle`, which delayed that replica's statements by 15 to 45 ms. It no longer does if the trade settles. Its gain was not measured alone.

## Gridlock with a backlog

The close slows because it loads more waiting trades (235,000 in batch 70), and because each weight of a pair is another arc. `evaluate batches --workload gridlock --batches 70 --waits`, seed 1. The host's load was about 100, so the table has counts.

| Option | The solver's operations, millions: batches 4-9; 61-70 | Settled value; count, % | Longest wait |
|---|--:|--:|--:|
| Before: weights of 3 bits | 35.1; 46.6 | 98.189; 98.479 | 5 |
| Weights of 2 bits | 28.7; 42.1 | 98.189; 98.488 | 5 |
| **Weights that are powers of two** | 24.5; 36.5 | 98.197; 98.585 | 4 |
| Blocks of half the size in the simplex | 30.3; 42.7 | 98.189; 98.479 | 5 |
| Blocks of twice the size | 37.7; 57.4 | 98.185; 98.479 | 5 |
| Blaming securities for a dropped trade that lacks both assets | 34.8; 46.9 | 98.183; 98.475 | 5 |

The last row tested the guess that undeliverable trades stay in the cash queues and are loaded for ever. They do not: it loaded as many. A quarter of the speculative loads for each new trade saved 2% of the loads.
Smaller blocks were not kept, because they pick other optima and so move the settled-share table for a tenth of the solver's work.

## Results

These seeds were not used for tuning, except the 10 million, which is seed 1. *Before* is the build that the problem describes. The host's load was 20 to 150 throughout.

| `replay --workload market`, ms | Before | After |
|---|--:|--:|
| 400,000 trades, 4 cores, seed 711, three alternating runs: `Freeze` until the calls | 19.7, 21.8, 22.7 | 14.3, 10.3, 9.6 |
| - the sort, which now follows the calls | | 11.3, 10.0, 11.7 |
| - `CloseFunding` until the signature, without preparation | 60.5, 59.0, 61.9 | 59.3, 47.5, 50.2 |
| - after the signature | 6.0, 5.8, 7.7 | 3.4, 3.5, 2.9 |
| 10 million trades, 8 cores, one run each: `Freeze` until the calls; the sort | 291; 0 | 79; 169 |
| - the close; after the signature; after `Settle` | 287; 95; 163 | 257; 34; 174 |

`replay` always had every core, so these rows omit the gain of the larger pool. One live pair on one host (three 4-core replicas, seed 741, with the audit) had a `Freeze` of 24 and 16 ms on the leader, and a close of 77 and 43 ms.
Finality p50 was 282 and 206 ms, and p99 398 and 511. Its 320 members shared 8 loaded cores, and the later build had other changes too, so it shows no gain at p99. At 10 million, the sample changed the settled value of one batch in three, by 3 parts in 10^8.

| Case | Before | After | Target |
|---|--:|--:|--:|
| The outage's close in `ledger_cost`, 4 cores, side by side, seeds 721 to 723, ms | 9,638; 8,360; over the time limit | 1,696; 1,771; 1,923 | |
| - its settled value, against before | | -0.04%; -0.03% | |
| The same live, once: one 6-core replica, 400,000 trades each 1.6 s; finality p50 and the last member's | | 2,024; 3,157 | 2,000 |
| `gridlock` on 2 cores, mean close of batches 13 to 24, side by side, seeds 721 to 723 | 366; 372; 315 | 285; 256; 232 | 500 |
| - the value settled in 24 batches, against before | | -0.011%; -0.019%; -0.012% | |

**360 batches** of `replay` on 2 cores, once each, at normal priority. The close is until the signature, in ms. Its time follows the host's load more than the batch, so the visits are the better measure of growth.

| Workload, seed | Early: close; visits | Batches 351 to 360 | Waiting at the end | Batches 21 to 360: median, p90, maximum | Nothing changed |
|---|--:|--:|--:|--:|--:|
| `market`, 731; early is 4 to 13 | 62; 253,000 | 72; 301,000 | 1.8 million | 79, 137, 268 | 1.7 |
| `market` with 10 million waiting, 732; early is 21 to 30 | 66; 311,000 | 63; 284,000 | 11.8 million | 83, 138, 300 | 1.3 |
| `gridlock`, 733; early is 4 to 13 | 345; 462,000 | 444; 1,333,000 | 1.1 million | 532, 865, 2,275 | 1.5 |

So C's growth and its idle batch are met. Its 100 ms is met at the median, and was missed by a third of the batches on this host. F's 500 ms is missed with a lasting backlog. The longest wait of a payable trade on `gridlock`
(seed 501, 360 batches) rose from 3 batches to 5. The settled-share table is the same to its last digit, and its small batches are as far from the bound as they were.

## Not built: statements before their certificate

A body could travel, and be verified, while the certificate is collected and `Settle` commits. Those two steps took 13 ms of 257 at 40,000/s. The slowest follower, which sets p99, finishes its close after `Settle` has committed, so its members would gain nothing.
At 750,000/s on separate machines, verification was 51 ms of 1,274, and the certificate would still have waited in the queue below. In return, every reader of a stream would have to join two events, also the member API, whose pages keep no state.

## What stands in the way

- **At a high rate, the queue of `Settlement`.** At 750,000/s, its calls took 107 ms, the sort 140 and the close 417. Trades arrive meanwhile, and are applied before the next control entry: `CloseFunding` waited 82 ms and `Settle` 254.
  Sorting while the batch collects, or collecting during the close, would remove part of that. Neither was built.
- **The close of `market` has a flat profile,** about 120 ms of processor time of which no function has an eighth. It does not follow the changes alone: every position has a transfer and a balance in a statement.
- **The end of an outage** spends a third or more on the first touch of pages, about 0.6 s in the serial removal, and then 0.4 to 0.9 s in the dealer's verification. The batches of the outage closed in 100 to 190 ms on shared cores, because
  exclusion reads the waiting positions of every member that it does not exclude at once. Live, their finality p99 was 240 to 390 ms at six times A's rate; they were not measured at A's rate.
- **`gridlock` loads 350,000 waiting trades in batch 360,** three times as many as at first, and its flow is serial. The limit on speculative loads is mostly its base of 1,024 for each member. A lower one was not tried.
