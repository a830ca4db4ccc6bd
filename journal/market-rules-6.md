# Market traffic under rules 6

## The questions

Rules 6 run end to end on one host, and pass the audit there. That host has 320 member nodes and no real round trip, so it leaves two questions.

1. With the new close, matching and outbox, where does the time of target A go on separate machines, and which step is the largest now? The layout is the [baseline's](market-baseline.md).
2. At what rate does `market` stop keeping up on five 8-core replicas, and in which stage? One host cannot answer this, because the members' nodes need more cores than the replicas at that rate.
3. After the fixes that those runs led to, does A hold in three runs, and what do a stalled gateway and a killed leader cost on the same machines (target D)?

## Target A, first run

The build was the first in which rules 6 ran end to end, without LTO. It had neither the prepared close nor the [certificate's fix](replica-rules-6.md#the-certificate-waited-for-a-lock). `load floor` ran just before, on three batches.
The run passed the members' checks and the audit.

| `market`, 40,000/s | Ack p50, ms | Ack p99 | Finality p99 | Settled value during the load; after it |
|---|--:|--:|--:|--:|
| [Baseline](market-baseline.md) | 52 | 3,195 | 5,020 | 93.86%; 98.81% |
| [Rules 5, without a tick](market-pacing.md) | 31 | 1,827 | 4,600 | 93.86%; 98.81% |
| Rules 6 | 19.6 | 62 | 409 | 93.86%; 98.81% |
| The floor, on these machines | 18.6 | 84 | | |

Each row had other machines. The floor was slower than in the earlier runs (10 to 12 ms), and slower than Kairn at p99, so it was probably disturbed. Of the finality, the close took 72 to 119 ms on the leader and up to 164 ms on a follower,
and the leader's certificate 39 to 57 ms. A member reads from one follower, so the slowest follower's close sets the p99.

## Target B, first runs

Five 8-core replicas without AVX-512, eight 4-core gateways, the dealer on 8 cores, and the other members on twenty 8-core machines. Each rate ran once, for four batches, with seed 12. The members' checks and the replicas' digests passed; the audit did not run.
The build had no LTO. The run at 1,000,000/s gave netting eight threads instead of four, which did not shorten the close.

| Offered, trades/s | Ack p50, ms | Ack p99 | The dealer's p99 | Finality p99 | Processor time of a replica, µs a trade |
|--:|--:|--:|--:|--:|--:|
| 250,000 | 26 | 103 | 117 | 1,048 | |
| 500,000 | 66 | 5,046 | 6,193 | 2,774 | 7.6 to 10.2 |
| 1,000,000 | 15,794 | 50,594 | 52,953 | 5,990 | 8.3 to 8.6 |

The capacity is about 500,000/s: at twice that, the first four batches had 4.5 to 6.0 million trades each, with their backlogs. No stage is far ahead of the others, so no single fix doubles it.

| Thread, at 500,000/s | µs a trade | What it does, by a profile on one host |
|---|--:|---|
| preparation | 1.4 to 1.8 | signatures without key tables (760,000 groups), decoding, SHA-256 of ids |
| `Admission` | 1.0 to 1.4 | the rows' loop, the index's memtable and its locator: cache misses |
| `Settlement` | 1.0 to 1.4 | the collector and its growth, two hashes of each trade, history's open span |
| history | 0.9 to 1.1 | packing |
| the runtimes | 1.8 to 2.8 | replication, streams of events, encryption |
| netting, the log, the index's files, snapshots | 1.3 to 1.7 | |

Both serial stages are busy for 50 to 70% of the time at that rate, and `Settlement` also stops for 1.5 s in each close. One million needs each at about 0.6 µs.
Under overload, light members' p99 was 31 s, the dealer's rows of the first batch waited longest, and its books fell 31 s behind. So target H is missed too.

## Prefetches

A profile on one host showed single loads with a tenth of both stages' time: the unmatched trade of a match by terms, its entry in the index's memtable, and the pair's cash edge. They are now prefetched, and a batch's lists start at the previous batch's size.
The gain is not shown. `market` at 400,000/s on one 8-core replica, three alternating runs, had an ack p50 of 26.1, 26.0 and 25.7 ms before, and 24.3, 24.7 and 26.0 after. Finality p99 was 693, 512 and 585 ms before, and 470, 501 and 525 after.
The script that should have read the two threads' times read none.
