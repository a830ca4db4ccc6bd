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

## Target A, three runs

The build had LTO, the prepared close, the certificate's fix, late totals and [hedged pages](hedged-pages.md). It predates the waiting trades in the API's positions. The machines were new, and every replica had AVX-512 IFMA.

**The machines' clocks had flattered finality.** The first run gave a finality p50 of 195 ms and a p99 of 305, with calls "verified" 0 ms after the close. `load verify` then failed: one member had 40 matches that were acknowledged
before a `Freeze` and joined the next batch. The members' clocks turned out to be about 50 ms behind the replicas', and that member's 150 ms, where the check allows 100. All clocks were then set from one machine, and the same seed passed.
The first run of A above shows the same sign (calls verified 23 ms before the replicas had published them), so its 409 ms is too low too. The runs of B and of earlier entries had no such correction either.

| Seed | Ack p50, ms | Ack p99 | Finality p50 | Finality p99 | Settled value during the load; after it |
|--:|--:|--:|--:|--:|--:|
| 11, before the clocks were set | 19.5 | 54 | 195 | 305 | 93.85%; 98.81% |
| 11 | 21.1 | 64 | 222 | 370 | 93.87%; 98.81% |
| 21 | 15.8 | 47 | 204 | 268 | 94.51%; 99.07% |
| 22 | 18.0 | 57 | 221 | 312 | 94.54%; 99.02% |
| The floor, afterwards | 9.4 | 54 | | | |

A run of seed 21 was stopped in its first batch, to set the clocks. The median acknowledgement is about twice the floor's, and the p99 is at the floor's.

What stands between finality and 250 ms, on the leader: `Freeze` takes 38 to 54 ms, funding 34 to 90, the close 71 to 124, and the members' verification 46 to 77, which includes sending the statements. `Freeze` is not prepared while the batch collects, the close
of `market` only in part, and statements travel only after `Settle`. Hedged pages work: in one batch the slowest follower published its statements after 410 ms, and the last member had verified its own after 277.

**Target D was not measured.** In its run, 250 members never signed their agreements, before any fault was injected. The members' logs were not fetched. They may have started while the previous run's replicas, of another network, still answered, which ends a node. That is a guess.

The rest of this entry is the `timings.md` of seed 22.

## Where the time went

4800000 trades in 120.0 s of load and 12 batches. Members: 320; their processes: 320; replicas: 5; gateways: 10; Raft terms: 1. The schedule slipped by 0 ms. Failed checks: 0.

### The time beside the limit

|  | Measured, ms | Limit, ms | Ratio | The limit is |
|---|--:|--:|--:|---|
| acknowledgement, p50 | 18.0 | 16.9 | 1.1 | estimate |
| acknowledgement, p99 | 57.3 | 16.9 | 3.4 | estimate |
| finality, p50 | 221.4 | 64.6 | 3.4 | estimate |
| finality, p99 | 311.6 | 64.6 | 4.8 | estimate |

A round trip from the checking machine to the idle leader took 5.4 ms, and the median replica's fdatasync 0.56 ms on average under load. An acknowledgement needs 3 round trips and one fdatasync. That estimate has no noise, so it understates the limit of p99: `--floor` supplies a measured one. Finality needs 8 round trips, 4 fdatasyncs, and 18.8 ms for the median batch's 517636 trades, at an assumed 75 ns each to net, divided by a replica's cores (4), and 17.5 ns each to send.

### The phases of a close

Milliseconds from the scheduled close until that share of the machines had finished. A member's times are by its own clock.

| Phase | Median batch (10): half | 90% | last | tail | Slowest (8): half | 90% | last | tail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| replicas have published the calls | 48.0 | 58.0 | 58.0 | 0.00 | 33.0 | 46.0 | 46.0 | 0.00 |
| members have verified their calls | 49.4 | 60.2 | 76.2 | 16.1 | 40.8 | 108.7 | 118.5 | 9.8 |
| members' answers are applied | 70.5 | 71.0 | 81.9 | 10.9 | 50.4 | 120.2 | 135.7 | 15.5 |
| replicas have signed the result | 192.7 | 211.4 | 211.4 | 0.00 | 218.3 | 237.4 | 237.4 | 0.00 |
| replicas have published the statements | 208.3 | 236.9 | 236.9 | 0.00 | 249.1 | 259.2 | 259.2 | 0.00 |
| members have verified their statements | 224.5 | 239.2 | 257.2 | 18.1 | 259.0 | 268.9 | 335.3 | 66.4 |

On the leader:

| Step | Median batch, ms | Slowest, ms | Share of all closes |  |
|---|--:|--:|--:|---|
| `freeze_commit` | 6.4 | 3.8 | 2% | commit Freeze |
| `freeze` | 41.6 | 42.2 | 14% | net, and publish the calls |
| `previous_batch` | 0.05 | 0.02 | 0% | wait for the previous batch |
| `funding` | 33.9 | 89.7 | 22% | wait for the members' answers |
| `close_commit` | 7.4 | 5.5 | 3% | commit CloseFunding |
| `close` | 103.4 | 96.2 | 35% | compute and sign the result |
| `certificate` | 5.4 | 1.8 | 2% | wait for a majority's signatures |
| `settle_commit` | 7.7 | 17.2 | 4% | commit Settle |
| `statements` | 1.2 | 2.8 | 1% | publish the statements |
| `verification` | 50.1 | 76.0 | 18% | members verify them |
| total | 257.2 | 335.3 | 100% | until the last member has verified |

### Acknowledgements

| Trades of | Typical (p50), ms | Slowest 1% (p99) | Max |
|---|--:|--:|--:|
| all members | 18.0 | 57.3 | 229.4 |
| the dealer | 20.6 | 69.1 | 129.0 |
| members that use HTTP | 20.2 | 65.3 | 146.4 |

A member's own p99 was at most 44.8 ms for half of the members, 66.6 ms for 90%, and 85.5 ms for the last. The median member waited for an acknowledgement during 82% of the load.

The hops of a command, over all nodes since each started. A round trip contains the hops that follow it, and the rest of it is the network's.

| Hop | Mean, ms | p50 | p99 | Commands | Messages |
|---|--:|--:|--:|--:|--:|
| `member_queue` | 4.7 | 3.9 | 23.6 | 3027879 | 3027879 |
| `member_round_trip` | 13.1 | 12.1 | 30.8 | 3027879 | 3027879 |
| `gateway_queue` | 1.5 | 1.2 | 7.3 | 3049792 | 496523 |
| `gateway_round_trip` | 8.5 | 7.9 | 20.6 | 3049792 | 399955 |
| `leader_queue` | 1.2 | 1.1 | 3.8 | 3050140 | 496523 |
| `commit` | 3.6 | 3.4 | 9.1 | 3050140 | 54522 |
| `verification` | 0.18 | 0.01 | 4.1 | 15250700 | 272610 |
| `admission` | 0.79 | 0.36 | 10.0 | 15250700 | 272610 |

### The machines during the load

The columns from Computing to Idle divide the time of the cores that the node may use. Other processes include the nodes that share those cores. The last three are shares of the elapsed time, the first and the last of them summed over threads. An idle node waits for the next trade, or for the hops and steps above.

| Node | Cores | Seconds | Computing | Kernel: sending, system calls | Interrupts | Other processes | Stolen | Waiting for disk | Idle | In fdatasync | Disk busy | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| leader 5 | 4 | 120 | 25% | 9% | 5% | 17% | 5% | 1% | 38% | 23% | 14% | 147% |
| follower 1 | 4 | 120 | 20% | 8% | 3% | 8% | 25% | 1% | 35% | 30% | 18% | 117% |
| follower 2 | 4 | 120 | 18% | 6% | 3% | 10% | 3% | 1% | 58% | 17% | 12% | 36% |
| follower 3 | 4 | 120 | 19% | 8% | 4% | 11% | 23% | 1% | 34% | 32% | 19% | 118% |
| follower 4 | 4 | 120 | 19% | 6% | 3% | 10% | 3% | 1% | 56% | 18% | 13% | 41% |
| gateway 10 (median) | 2 | 120 | 9% | 5% | 6% | 23% | 3% | 0% | 54% | 0% | 0% | 28% |
| gateway 1 (90th percentile) | 2 | 119 | 10% | 5% | 6% | 23% | 10% | 0% | 47% | 0% | 0% | 31% |
| gateway 6 (busiest) | 2 | 119 | 9% | 5% | 6% | 23% | 13% | 0% | 44% | 0% | 0% | 40% |
| member KABVDEFF (median) | 1 | 120 | 6% | 1% | 1% | 2% | 1% | 0% | 89% | 0% | 0% | 3% |
| member KAFWDEFF (90th percentile) | 1 | 120 | 5% | 2% | 1% | 3% | 10% | 0% | 79% | 1% | 0% | 4% |
| member KAABDEFF (busiest) | 1 | 120 | 19% | 8% | 4% | 17% | 21% | 0% | 31% | 1% | 0% | 15% |
| the dealer | 2 | 120 | 24% | 11% | 2% | 0% | 2% | 0% | 61% | 0% | 0% | 18% |

### Why the last ones were last

The lag is behind the 90%, or behind the half where those are all. Work is a member's trades or a replica's processor time. The cause is inferred from these columns, which cover the whole load. Answers that were last together, in one entry, are left out.

| Phase | Last machine | Times last | Greatest lag, ms | Work, times the median's | Stolen | In fdatasync | Idle | Likely cause |
|---|---|--:|--:|--:|--:|--:|--:|---|
| answer | KABUDEFF | 1 of 10 | 85.5 | 2.9 | 16% | 1% | 72% | more work; slower machine: stolen time |
| answer | KAEZDEFF | 1 of 10 | 55.9 | 1.2 | 15% | 1% | 75% | slower machine: stolen time |
| answer | KAHQDEFF | 1 of 10 | 43.7 | 0.8 | 7% | 0% | 86% | slower machine: stolen time |
| answer | KALUDEFF | 1 of 10 | 35.9 | 0.6 | 19% | 1% | 72% | slower machine: stolen time |
| signature | replica 1 | 5 of 12 | 189.4 | 1.0 | 25% | 30% | 35% | slower machine: stolen time; slower machine: disk |
| signature | replica 3 | 3 of 12 | 73.9 | 1.0 | 23% | 32% | 34% | slower machine: stolen time; slower machine: disk |
| signature | replica 5 | 3 of 12 | 73.5 | 1.3 | 5% | 23% | 38% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KALFDEFF | 5 of 12 | 46.0 | 0.6 | 1% | 0% | 88% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAAADEFF | 1 of 12 | 66.4 | 113.1 | 2% | 0% | 61% | more work |
| verified statement | KACUDEFF | 2 of 12 | 31.2 | 2.0 | 34% | 2% | 56% | slower machine: stolen time |
| verified statement | KAFDDEFF | 1 of 12 | 46.7 | 1.2 | 17% | 1% | 73% | slower machine: stolen time |
| acknowledgements' p99 | KACUDEFF | 1 of 1 | 18.9 | 2.0 | 34% | 2% | 56% | slower machine: stolen time |

No close waited for a member until the funding timeout.
