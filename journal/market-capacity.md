# Market traffic at the capacity

## The questions

One host cannot offer these rates, because the members' nodes need more cores than the replicas. The layout is that of [target B's first runs](market-rules-6.md#target-b-first-runs).

1. After the changes to the ledger's stages, to storage and to the dealer's books, at what rate does `market` stop keeping up, and in which stage?
2. Above that rate, does the network keep settling, and do light members keep their latency (target H)?
3. Does the opening of 25 million trades (target J) hold with every member's node, and a billion ids (target K) on one 8-core machine? Both need more memory or disk than the host has free.
4. What breaks past the targets: with batches of 1 s, with 2,048 members, and with a follower rebuilt from an empty disk and a backup during the peak?

## The first round

The build had no LTO. Every replica had AVX-512 IFMA, unlike those of the [first runs](market-rules-6.md#target-b-first-runs), so part of the gain is the machines'. The members were on sixteen 8-core machines. Each rate ran once. The members' checks and the replicas' digests
passed at the two lower rates; the audit did not run.

| Offered, trades/s | Batches | Ack p50, ms | Ack p99 | The dealer's p99 in its worst batch | Finality p99, first batch | In the worst later one | A replica's processor time, µs a trade |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 500,000 | 6 | 19 | 70 | 98 | 1,197 | 838 | 6.4 to 7.6 |
| 750,000 | 6 | 30 | 106 | 422 | 1,927 | 1,416 | 4.5 to 5.8 |
| 1,000,000 | 12 | did not finish | | | | | 5.0 to 6.0 |

At 750,000/s the replicas were 30 to 52% idle. Of the median batch's 1,274 ms, the close took 417, and the entries that queued behind `Freeze` and the close about 480.

**At 1,000,000/s the dealer's node collapsed,** while the replicas accepted all 120 million trades. It answered 280,000 of its trades a second until the first close, and then about 100,000, with 85% of its cores idle. It never recovered: after the load it missed
every funding call, so 13 batches settled nothing (K5). The run was stopped after 330 s.

Earlier runs that have no entry of their own, on 35 machines without AVX-512, before these changes: 400,000/s for 12 batches had an ack p99 of 700 ms and a finality p99 of 1.5 s. With a stalled gateway and then a killed leader at 40,000/s, the longest acknowledgement took 199 ms.

## The opening, retained data, and past the targets

Five 8-core replicas with AVX-512 IFMA, six 4-core gateways, the dealer on 8 cores, and the other members on nine 8-core machines. The build had no LTO. Each ran once. The members' checks and the replicas' digests passed; the audit did not run.

| Run | Ack p50, ms | Ack p99 | Finality p99 | What it showed |
|---|--:|--:|--:|---|
| `opening`, 25 million beside 40,000/s | 13.5 | 725 | 4,531 | The opening batch was final at every member in 5.14 s: `Freeze` 2.2, funding 0.5, the close 0.9, statements 0.7, verification 0.7. Acknowledgements had a gap of 962 ms. The other batches had a finality p99 of 127 to 192 ms. |
| 1 s batches, 200,000/s | 16 | 44 | 158 | Nothing broke. |
| 2,048 members, 100,000/s | 45 | 2,245 | 1,313 | The dealer stalled for 5.4 s after the first close, with no fault. Later batches had an ack p99 of 105 to 274 ms. A replica spent 26 to 46 µs a trade, because groups are small. |
| 400,000/s, with a follower rebuilt from an empty disk and a backup | 24 | 106 | 851 | The follower served after 34 s. The backup of 2.4 GB took 42 s with its verification. No batch's p99 stood out. |

**A billion ids,** in the trade-id index alone (`measure_storage DIRECTORY index 7 143`, on 8 cores): 4.9 GiB of memory, and 19.6 bytes a key on disk. A new key took 216 ns in the first quarter and 196 in the last. With a cold page cache it opened in 1.2 s, and
had loaded every date after 4.7 s. A whole replica with that index was not run.

## Target A again

The question: with the shorter `Freeze` and close, does A's finality hold on 336 machines, and what do a killed leader and a stalled gateway cost in that layout (target D)? One host has no real round trip, and 320 members share its cores.
