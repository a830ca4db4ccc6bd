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
