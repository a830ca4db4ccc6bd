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

The layout was [the baseline's](market-baseline.md), and the build had no LTO. Each run passed the audit, and the first `load verify`. No floor was measured on these machines.

| Seed | Ack p50, ms | Ack p99 | Longest | Finality p50 | Finality p99 | Settled value during the load |
|--:|--:|--:|--:|--:|--:|--:|
| 11 | 18.3 | 56 | 246 | 196 | 227 | 93.87% |
| 71 | 20.2 | 61 | 202 | 201 | 262 | 93.93% |
| 72 | 20.9 | 75 | 498 | 213 | 384 | 94.16% |
| 73, with a gateway stopped in batch 4 and the leader killed in batch 9 | 21.4 | 67 | 438 | 202 | 267 | 94.15% |

`Freeze` fell from about 42 ms to 20 or 30, but the close still takes about 100 ms on these machines, twice its time in `replay`. Replicas lost up to 42% of their time to other tenants in run 71, and 23% in run 72.
In run 73 the batches of the two faults had an ack p99 of 75 and 84 ms, and no member got an answer for at most 80 ms. The report does not say whether its longest acknowledgement was at a fault.

## A million a second, twice more

| Build | Machines | The dealer, of its 300,000 submissions a second | The network |
|---|---|---|---|
| [Light members first](overload.md), and the load driver no longer blocks the books | no AVX-512 | 46,000 a second in the first two minutes, and almost none for 30 s | It settled 3.2 to 7.0 million trades a batch during the load. After it, two batches settled nothing. |
| Also a share by the matches that a member owes | AVX-512 IFMA | 61,000 a second in the first two minutes | After three minutes, 119 million trades were accepted and 96 million final, and one follower was not serving. |

Both were stopped without a report. The first guess, that the load driver's checker caused the collapse, explained at most a part.

**What stands in the way.** Once the dealer is late, its counterparties' trades stay unmatched, and everything costs more: the replicas' blocking jobs took 1.8 µs a trade, more than any stage, and each snapshot wrote up to 780 MB.
Beyond 8.4 million unmatched trades a match probably reads the index's files, which is the feedback that rules 6 were meant to remove. That is inferred, and has no profile. Nothing slows the counterparties' new trades
with a member that owes that many matches, so that back pressure seemed the next thing to try. [The cause was the leader's queue](overload-shares.md).

## 750,000 a second for 12 batches

One run on the machines and the build of the second row above (seed 83, no audit). It kept up: 729,000 trades settled a second, with a finality p99 of 1.9 s (2.3 s in the worst batch). Ack p99 was 2.4 s: 3.8 s for the dealer,
and 471 ms for the others. The earlier run at this rate had 106 ms. The build, the seed and the machines all differ, and this run was already slower in its first six batches, so the change to the leader's queue
may be a regression. Afterwards the earlier build collapsed at this rate on the same machines and seed, so there is no sign of one. [The cause was found later](record-day.md#what-the-dealer-waited-for).

The opening ran once more on this build. It was final in 5.08 s, with a gap in acknowledgements of 12 ms, and a longest acknowledgement of 293 ms.

## Where the time went in run 71

### The time beside the limit

|  | Measured, ms | Limit, ms | Ratio | The limit is |
|---|--:|--:|--:|---|
| acknowledgement, p50 | 20.2 | 9.3 | 2.2 | estimate |
| acknowledgement, p99 | 61.2 | 9.3 | 6.6 | estimate |
| finality, p50 | 201.1 | 44.3 | 4.5 | estimate |
| finality, p99 | 262.0 | 44.3 | 5.9 | estimate |

A round trip from the checking machine to the idle leader took 2.8 ms, and the median replica's fdatasync 0.82 ms on average under load. An acknowledgement needs 3 round trips and one fdatasync. That estimate has no noise, so it understates the limit of p99: `--floor` supplies a measured one. Finality needs 8 round trips, 4 fdatasyncs, and 18.3 ms for the median batch's 505325 trades, at an assumed 75 ns each to net, divided by a replica's cores (4), and 17.5 ns each to send.

### The phases of a close

Milliseconds from the scheduled close until that share of the machines had finished. A member's times are by its own clock.

| Phase | Median batch (9): half | 90% | last | tail | Slowest (6): half | 90% | last | tail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| replicas have published the calls | 23.0 | 59.0 | 59.0 | 0.00 | 50.0 | 130.0 | 130.0 | 0.00 |
| members have verified their calls | 27.9 | 50.0 | 55.8 | 5.7 | 30.0 | 43.5 | 49.5 | 6.0 |
| members' answers are applied | 55.6 | 67.5 | 77.5 | 10.0 | 88.1 | 88.6 | 88.6 | 0.00 |
| replicas have signed the result | 171.8 | 261.7 | 261.7 | 0.00 | 189.7 | 359.8 | 359.8 | 0.00 |
| replicas have published the statements | 191.8 | 293.6 | 293.6 | 0.00 | 228.6 | 374.9 | 374.9 | 0.00 |
| members have verified their statements | 202.6 | 221.0 | 236.8 | 15.8 | 240.4 | 245.9 | 288.4 | 42.5 |

On the leader:

| Step | Median batch, ms | Slowest, ms | Share of all closes |  |
|---|--:|--:|--:|---|
| `freeze_commit` | 5.3 | 8.5 | 3% | commit Freeze |
| `freeze` | 17.7 | 41.5 | 9% | net, and publish the calls |
| `previous_batch` | 0.00 | 0.00 | 1% | wait for the previous batch |
| `funding` | 54.5 | 38.6 | 24% | wait for the members' answers |
| `close_commit` | 6.7 | 19.2 | 4% | commit CloseFunding |
| `close` | 65.8 | 102.9 | 33% | compute and sign the result |
| `certificate` | 23.9 | 4.9 | 3% | wait for a majority's signatures |
| `settle_commit` | 4.6 | 19.3 | 5% | commit Settle |
| `statements` | 2.0 | 2.2 | 1% | publish the statements |
| `verification` | 56.2 | 51.3 | 19% | members verify them |
| total | 236.8 | 288.4 | 100% | until the last member has verified |

### Acknowledgements

| Trades of | Typical (p50), ms | Slowest 1% (p99) | Max |
|---|--:|--:|--:|
| all members | 20.2 | 61.2 | 201.7 |
| the dealer | 18.6 | 55.8 | 83.5 |
| members that use HTTP | 19.7 | 59.1 | 186.4 |

A member's own p99 was at most 59.9 ms for half of the members, 70.1 ms for 90%, and 100.4 ms for the last. The median member waited for an acknowledgement during 86% of the load.

The hops of a command, over all nodes since each started. A round trip contains the hops that follow it, and the rest of it is the network's.

| Hop | Mean, ms | p50 | p99 | Commands | Messages |
|---|--:|--:|--:|--:|--:|
| `member_queue` | 5.3 | 4.2 | 28.2 | 2849806 | 2849806 |
| `member_round_trip` | 15.5 | 14.4 | 42.7 | 2849806 | 2849806 |
| `gateway_queue` | 1.7 | 1.3 | 9.1 | 2874155 | 424381 |
| `gateway_round_trip` | 9.7 | 9.2 | 23.8 | 2874155 | 346368 |
| `leader_queue` | 1.3 | 1.1 | 4.0 | 2874676 | 424381 |
| `commit` | 4.2 | 3.8 | 11.4 | 2874676 | 53172 |
| `verification` | 0.42 | 0.02 | 10.3 | 14373380 | 265860 |
| `admission` | 0.93 | 0.23 | 15.4 | 14373380 | 265860 |

### The machines during the load

The columns from Computing to Idle divide the time of the cores that the node may use. Other processes include the nodes that share those cores. The last three are shares of the elapsed time, the first and the last of them summed over threads. An idle node waits for the next trade, or for the hops and steps above.

| Node | Cores | Seconds | Computing | Kernel: sending, system calls | Interrupts | Other processes | Stolen | Waiting for disk | Idle | In fdatasync | Disk busy | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| leader 5 | 4 | 120 | 24% | 9% | 4% | 15% | 8% | 1% | 39% | 25% | 15% | 119% |
| follower 1 | 4 | 121 | 18% | 8% | 3% | 6% | 42% | 1% | 21% | 43% | 25% | 204% |
| follower 2 | 4 | 120 | 18% | 8% | 3% | 9% | 21% | 2% | 39% | 32% | 20% | 93% |
| follower 3 | 4 | 120 | 18% | 8% | 3% | 10% | 17% | 2% | 42% | 29% | 19% | 80% |
| follower 4 | 4 | 120 | 18% | 6% | 3% | 9% | 0% | 1% | 63% | 14% | 10% | 27% |
| gateway 10 (median) | 2 | 120 | 11% | 6% | 6% | 26% | 7% | 0% | 46% | 0% | 0% | 41% |
| gateway 5 (90th percentile) | 2 | 120 | 9% | 5% | 5% | 21% | 19% | 0% | 40% | 0% | 0% | 37% |
| gateway 9 (busiest) | 2 | 120 | 11% | 6% | 6% | 28% | 10% | 0% | 39% | 0% | 0% | 51% |
| member KADLDEFF (median) | 1 | 120 | 5% | 1% | 1% | 4% | 3% | 0% | 86% | 0% | 0% | 3% |
| member KADJDEFF (90th percentile) | 1 | 120 | 5% | 2% | 1% | 4% | 14% | 0% | 75% | 1% | 0% | 5% |
| member KAAJDEFF (busiest) | 1 | 120 | 8% | 3% | 1% | 12% | 21% | 0% | 56% | 1% | 0% | 11% |
| the dealer | 2 | 120 | 21% | 11% | 1% | 0% | 4% | 0% | 62% | 0% | 0% | 18% |

### Why the last ones were last

The lag is behind the 90%, or behind the half where those are all. Work is a member's trades or a replica's processor time. The cause is inferred from these columns, which cover the whole load. Answers that were last together, in one entry, are left out.

| Phase | Last machine | Times last | Greatest lag, ms | Work, times the median's | Stolen | In fdatasync | Idle | Likely cause |
|---|---|--:|--:|--:|--:|--:|--:|---|
| answer | KAFPDEFF | 1 of 9 | 77.6 | 1.1 | 10% | 1% | 76% | slower machine: stolen time |
| answer | KAJBDEFF | 1 of 9 | 42.0 | 0.7 | 21% | 1% | 70% | slower machine: stolen time |
| answer | KAIKDEFF | 1 of 9 | 38.8 | 0.8 | 16% | 1% | 75% | slower machine: stolen time |
| answer | KAJJDEFF | 1 of 9 | 24.2 | 0.7 | 7% | 1% | 86% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 1 | 9 of 12 | 325.3 | 1.0 | 42% | 43% | 21% | slower machine: stolen time; slower machine: disk |
| signature | replica 2 | 2 of 12 | 89.9 | 1.0 | 21% | 32% | 39% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 5 | 1 of 12 | 26.9 | 1.3 | 8% | 25% | 39% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAEGDEFF | 1 of 12 | 42.5 | 1.4 | 9% | 1% | 76% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAETDEFF | 1 of 12 | 35.6 | 1.3 | 5% | 1% | 83% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAFPDEFF | 1 of 12 | 27.3 | 1.1 | 10% | 1% | 76% | slower machine: stolen time |
| verified statement | KAIZDEFF | 1 of 12 | 26.7 | 0.7 | 17% | 1% | 74% | slower machine: stolen time |
| acknowledgements' p99 | KACJDEFF | 1 of 1 | 30.2 | 2.3 | 22% | 1% | 62% | more work; slower machine: stolen time |

No close waited for a member until the funding timeout.
