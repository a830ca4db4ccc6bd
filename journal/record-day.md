# A record day, and a million trades a second

## The questions

One host cannot offer these rates, and has no real round trip.

1. What does the dealer wait for at 1,000,000 trades/s? [The cause was inferred](market-capacity.md#a-million-a-second-twice-more), and has no profile.
2. With the leader's placement, what does the loss of the leader's site cost, and does `load verify` finish? This rehearses target G on B's 29 machines.
3. On those machines, what do `peak` at 2,000,000/s and TigerBeetle reach?
4. At target A, jitter keeps the senders' backoff on. Does a tolerance for it lower the median? One host has no such jitter, so that needs A's 336 machines.
5. Does a close stay flat for 360 live batches (target C)? The members of that hour need more memory, disk and cores than the host has free.
6. Does the rehearsal's result hold when the members are on hundreds of machines, which multiplies the gateways' peers (target G)?

No build had LTO. The clocks were set before each run. A share of stolen time is of a machine's cores, unless it is called a share of the demand.

## What the dealer waited for

Five 8-core replicas, eight 4-core gateways, the dealer on 8 cores, and the other members on fourteen 8-core machines. Every node's metrics and thread times were sampled each 2 s.

**The inference was wrong.** The dealer stalled at the first close, with 1.6 million trades waiting and long before any match read a file. Its 68 open groups got no answer for 8 to 14 s, while the leader admitted
750,000 new trades a second from the others, and no thread of a replica used more than 0.8 of a core. The rehearsal of G showed the same at 200,000/s, with the replicas on 2 of their 8 cores.

| Cause | Evidence |
|---|---|
| The window of `Admission` was what it had completed in 80 ms, but its feedback took 60 to 100 ms. So it could only hold or shrink. | After the site's loss, the commands in flight stayed at about 1,050 while the leader's queue grew. |
| While a window was full, light members' saved credit went first: 20 million rows. | The dealer's round trip of 11 s was all in `leader_queue`. |

[Both were changed](overload.md). The same runs before and after:

| Run | Before | After |
|---|---|---|
| 1,000,000/s for 6 batches: the dealer's ack p99; batches that settled almost nothing | 44 s; 2 | 18 s; none |
| G's rehearsal: the worst ack p99 of a batch between the two faults | 3.4 s | 150 ms |
| G's rehearsal: batches over 250 ms from the restart on | 5 of 7 | 2 of 5 |

The rehearsals had different machines. `load verify` passed after the first, in [12 minutes](audit.md#market-traffic-with-a-backlog).

## Target B

Each run had 12 batches unless stated, and no audit.

| Offered, trades/s | Build | Result |
|---|---|---|
| `market`, 750,000 | before the day's features | 733,000 settled a second. Ack p50 42 ms and p99 2.4 s: 159 ms for the light members, and 5.0 s for the dealer, which was behind in the first three batches. From the fourth on, ack p99 was 113 to 315 ms, and finality p99 1.2 to 1.8 s. |
| `market`, 750,000 | `4e7ab7bf` | **Failed.** The dealer managed about 50,000 rows a second from the start, and fell 127 s behind. The others settled 5 million trades a batch. Stopped without a report. |
| `market`, 750,000 | `4e7ab7bf` | **Failed** again on those machines. The dealer was slow from its first 2 s, and replica 1 fell 22 s behind. Stopped without a report. |
| `market`, 750,000 for 4 batches | `4e7ab7bf` | On other machines, which lost no time, with 64 gateway cores and a machine for each member, and the seed of the row above: ack p50 37 ms and p99 1.9 s, and finality p99 2.9 s. Only the second batch had an ack p99 over 200 ms. |
| `market`, 200,000 for 60 batches | `4e7ab7bf` | On the machines of the failures, between them: ack p50 24 ms and p99 88, and finality p99 664 ms. Batch 6 had a finality p99 of 433 ms, and batch 60 one of 487. A replica peaked at 2.6 GB. |
| `market`, 1,000,000 | between those | Each batch settled 5.1 to 13.4 million, 754,000 a second on average, after 3 to 6 s. The dealer fell 80 s behind, and had caught up 60 s after the load. Stopped before its report. |
| `peak`, 2,000,000 | the new windows only | 1,839,000 settled a second, all in their first batch. Ack p50 208 ms. The dealer was 25 s behind from the first batch on, and finality p99 was 5.6 s. Two leaders handed over for slow disks. |

In the first run a replica spent 4.9 to 7.0 µs and wrote 170 bytes a trade. In the second, the dealer's machine had lost 41% of its demand for processor time since its start, and a replica fell 15 s behind too.
The same build kept up elsewhere, and [cost the dealer no more on one host](overload-shares.md#separate-machines-afterwards). So the machines are the likely cause of the failures, but the two builds never alternated on them.

**What stands in the way** is two serial stages, each near one core.

- The dealer's books are one task. At 1,000,000/s it applied pages for 0.5 to 0.8 s of each second, and served the outbox for 0.3. Once it lags, each trade is booked twice, as a notice and as its own match. So the margin at 750,000/s is that of one core.
- The leader waited for `Admission` for 0.6 to 0.8 s of each second at about 900,000/s. That thread ran for 0.6 s, and waited for a core or lost it to other tenants in the rest.

Splitting both by counterparty would be the next redesign.

TigerBeetle 0.18.2 settled 27,510 trades a second on the `peak` run's machines: 2,000,000 trades with random ids from eight sessions, with an ack p99 of 2.0 s. Kairn had just written 20 GB to each disk, which [has slowed it before](peers.md#on-separate-machines).

## Target A: the backoff, and stolen time

336 machines as in [the baseline](market-baseline.md). The floor was 9.7 ms at the median, and 36 ms at p99. Each row is three batches of one seed, in this order.

| Tolerated delay: member; gateway | Ack p50, ms | Ack p99 | The leader's stolen time |
|---|--:|--:|--:|
| as before | 28.4 | 80 | 9% |
| 6 ms more; 4 ms more | 20.9 | 58 | 5% |
| 6 ms more; as before | 27.1 | 77 | 12% |
| as the second, and groups every 3 ms instead of 5 | 19.8 | 65 | 3% |
| as before | 33.3 | 99 | 31% |
| as the second | 45.3 | 150 | 47% |

The second became the default, since the fourth sends 15% more groups. But the last column explains more than the first, and each machine kept its share from run to run.

So a replica now adds 40 ms times the stolen share of its demand to [its estimate as leader](sites.md#the-leaders-placement). That is the slope of these runs. A timer's lateness would also cover bare machines, but it grows with the leader's
own load, and the leadership would circulate. The rule has no run of its own beside one without it. In two of the three runs below, the leadership moved once, to the machine that lost least.

| Seed | Ack p50, ms | Ack p99 | Finality p50 | Finality p99 | Settled value | Remark |
|--:|--:|--:|--:|--:|--:|---|
| 133 | 17.8 | 45 | 199 | 292 | 93.63% | audited |
| 11 | 24.6 | 72 | 259 | 336 | 93.87% | three followers lost 18 to 37% |
| 132 | 23.4 | 77 | 231 | 507 | 94.27% | two followers lost 28 and 37% |

The last two were repeats: their first runs were ended during the audit, before they had a report. They ran beside B's first run, possibly on the same hosts.
What stands in the way: an acknowledgement crosses six links and three queues, and a close has three steps of 55 to 70 ms.

## Target D

The same machines, with the new tolerance, and before the rule on stolen time. Each stall lasted 3 s. A cell has the three runs, of which the first was audited.

| Fault | Ack p99 in its batch, ms | The longest acknowledgement |
|---|--:|--:|
| none | 36 to 88 | 90 to 233 |
| a gateway stalls | 45; 50; 40 | 114; 172; 133 |
| a follower stalls | 123; 47; 41 | 549; 168; 123 |
| the leader is killed | 66; 57; 57 | 139; 135; 190 |
| the leader stalls | 573; 541; 549 | 721; 672; 664 |

The batches next to the first run's stalled follower had a p99 of 63 and 70 ms. The gateway's stall covered a close, whose finality p99 was 620 to 660 ms.

## Target C

[The live hour](close-cost.md) ran on 17 machines, beside the runs of A and B.

## Target G

At most 500 machines were available, so 978 members shared 478: the dealer had 8 cores, and two or three others had 2. Sixteen 4-core gateways were spread over the sites. The build was `4e7ab7bf`, and the seed 151. No machine lost time to other tenants.
The lost site's replicas and gateways were cut off, and its members moved to the other sites' gateways. Batches 7 to 24 are the load. `load verify` passed, with the audit, in six minutes.

| Batches | State | Ack p50, ms | Ack p99 | Longest | Finality p99 |
|---|---|--:|--:|--:|--:|
| 7 to 12 | five replicas | 34 to 35 | 59 to 82 | 186 | 399 to 809 |
| 13 | the leader's site is lost | 54 | 1,393 | 4,391 | 635 |
| 14 to 17 | three replicas | 52 to 53 | 89 to 150 | 219 | 567 to 585 |
| 18 | a survivor restarts during its close | 53 | 96 | 166 | 11,442 |
| 19 | no majority for 6.9 s | 9,044 | 12,845 | 14,287 | 1,682 |
| 20 | the outboxes drain | 1,130 | 5,767 | 6,685 | 1,142 |
| 21, 23, 24 | three replicas | 55 to 74 | 96 to 131 | 193 | 551 to 602 |
| 22 | the leadership moves | 60 | 324 | 524 | 545 |

After the restart, the leader could not gather a certificate, and handed over to the lone site. The placement moved it back 32 s after the restart, which is the one batch that misses. Why one member waited 4.4 s after the loss was not traced.
The limit in the first table below leaves out the 20 ms between the sites, and its percentiles include both faults.

## Where the time went on the record day

46000000 trades in 180.0 s of load and 18 batches. Members: 978; their processes: 478; replicas: 5; gateways: 16; Raft terms: 5. The schedule slipped by 0 ms. Failed checks: 0.

### The time beside the limit

|  | Measured, ms | Limit, ms | Ratio | The limit is |
|---|--:|--:|--:|---|
| acknowledgement, p50 | 50.4 | 5.8 | 8.7 | estimate |
| acknowledgement, p99 | 11272.2 | 5.8 | 1942.0 | estimate |
| finality, p50 | 539.1 | 357.7 | 1.5 | estimate |
| finality, p99 | 11419.8 | 357.7 | 31.9 | estimate |

A round trip from the checking machine to the idle leader took 1.8 ms, and the median replica's fdatasync 0.47 ms on average under load. An acknowledgement needs 3 round trips and one fdatasync. That estimate has no noise, so it understates the limit of p99: `--floor` supplies a measured one. Finality needs 8 round trips, 4 fdatasyncs, and 341.6 ms for the median batch's 12710381 trades, at an assumed 75 ns each to net, divided by a replica's cores (8), and 17.5 ns each to send.

### The phases of a close

Milliseconds from the scheduled close until that share of the machines had finished. A member's times are by its own clock.

| Phase | Median batch (17): half | 90% | last | tail | Slowest (18): half | 90% | last | tail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| replicas have published the calls | 63.0 | 66.0 | 66.0 | 0.00 | 70.0 | 83.0 | 83.0 | 0.00 |
| members have verified their calls | 99.3 | 114.0 | 132.7 | 18.7 | 99.9 | 111.9 | 126.5 | 14.6 |
| members' answers are applied | 171.6 | 177.5 | 180.0 | 2.6 | 178.9 | 181.3 | 188.7 | 7.4 |
| replicas have signed the result | 359.5 | 368.3 | 368.3 | 0.00 | 354.4 | 407.2 | 407.2 | 0.00 |
| replicas have published the statements | 452.3 | 486.7 | 486.7 | 0.00 | 11290.8 | 11391.1 | 11391.1 | 0.00 |
| members have verified their statements | 547.6 | 566.1 | 596.5 | 30.5 | 11399.9 | 11425.6 | 11500.2 | 74.6 |

On the leader:

| Step | Median batch, ms | Slowest, ms | Share of all closes |  |
|---|--:|--:|--:|---|
| `freeze_commit` | 26.9 | 34.6 | 2% | commit Freeze |
| `freeze` | 39.1 | 48.4 | 4% | net, and publish the calls |
| `previous_batch` | 0.00 | 0.00 | 5% | wait for the previous batch |
| `funding` | 114.0 | 105.7 | 8% | wait for the members' answers |
| `close_commit` | 41.9 | 42.2 | 3% | commit CloseFunding |
| `close` | 146.3 | 176.2 | 12% | compute and sign the result |
| `certificate` | 37.3 | 10409.7 | 47% | wait for a majority's signatures |
| `settle_commit` | 32.7 | 464.5 | 6% | commit Settle |
| `statements` | 48.3 | 9.4 | 2% | publish the statements |
| `verification` | 109.9 | 209.4 | 11% | members verify them |
| total | 596.5 | 11500.2 | 100% | until the last member has verified |

### Acknowledgements

| Trades of | Typical (p50), ms | Slowest 1% (p99) | Max |
|---|--:|--:|--:|
| all members | 50.4 | 11272.2 | 14286.8 |
| the dealer | 53.0 | 11796.5 | 12582.9 |
| members that use HTTP | 52.0 | 11665.4 | 13631.5 |

A member's own p99 was at most 10223.6 ms for half of the members, 11075.6 ms for 90%, and 12451.8 ms for the last. The median member waited for an acknowledgement during 100% of the load.

The hops of a command, over all nodes since each started. A round trip contains the hops that follow it, and the rest of it is the network's.

| Hop | Mean, ms | p50 | p99 | Commands | Messages |
|---|--:|--:|--:|--:|--:|
| `member_queue` | 11.4 | 4.6 | 42.9 | 15072741 | 15072741 |
| `member_round_trip` | 40.6 | 35.3 | 98.4 | 15072741 | 15072741 |
| `gateway_queue` | 4.4 | 2.5 | 12.0 | 15391450 | 754925 |
| `gateway_round_trip` | 32.3 | 28.1 | 96.4 | 15391450 | 656392 |
| `leader_queue` | 6.4 | 1.1 | 14.1 | 15413267 | 755498 |
| `commit` | 12.7 | 7.7 | 40.6 | 15401066 | 137085 |
| `verification` | 5.3 | 4.8 | 19.5 | 54318040 | 427608 |
| `admission` | 2.7 | 1.4 | 16.8 | 54318040 | 427608 |

### The machines during the load

The columns from Computing to Idle divide the time of the cores that the node may use. Other processes include the nodes that share those cores. The last three are shares of the elapsed time, the first and the last of them summed over threads. An idle node waits for the next trade, or for the hops and steps above.

| Node | Cores | Seconds | Computing | Kernel: sending, system calls | Interrupts | Other processes | Stolen | Waiting for disk | Idle | In fdatasync | Disk busy | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| leader 1 | 8 | 56 | 40% | 8% | 3% | 11% | 0% | 1% | 37% | 24% | 18% | 222% |
| follower 2 | 8 | 180 | 36% | 7% | 3% | 10% | 0% | 1% | 43% | 20% | 14% | 122% |
| follower 3 | 8 | 180 | 15% | 2% | 1% | 3% | 0% | 0% | 78% | 6% | 4% | 49% |
| follower 4 | 8 | 179 | 18% | 3% | 1% | 4% | 0% | 0% | 74% | 8% | 5% | 126% |
| follower 5 | 8 | 180 | 35% | 6% | 3% | 10% | 0% | 1% | 46% | 20% | 14% | 108% |
| gateway 15 (median) | 4 | 194 | 5% | 3% | 3% | 12% | 0% | 0% | 77% | 0% | 0% | 9% |
| gateway 4 (90th percentile) | 4 | 195 | 9% | 4% | 4% | 21% | 0% | 0% | 62% | 0% | 0% | 34% |
| gateway 6 (busiest) | 4 | 195 | 9% | 5% | 5% | 23% | 0% | 0% | 58% | 0% | 0% | 42% |
| member KAKIDEFF and 1 more (median) | 2 | 180 | 3% | 1% | 0% | 2% | 0% | 0% | 93% | 0% | 26% | 1% |
| member KACLDEFF and 1 more (90th percentile) | 2 | 180 | 2% | 5% | 1% | 5% | 0% | 0% | 87% | 0% | 9% | 3% |
| member KAAODEFF and 2 more (busiest) | 2 | 179 | 7% | 6% | 1% | 15% | 0% | 0% | 71% | 1% | 2% | 7% |
| the dealer | 8 | 180 | 11% | 3% | 1% | 1% | 0% | 0% | 85% | 1% | 1% | 3% |

### Why the last ones were last

The lag is behind the 90%, or behind the half where those are all. Work is a member's trades or a replica's processor time. The cause is inferred from these columns, which cover the whole load. Answers that were last together, in one entry, are left out.

| Phase | Last machine | Times last | Greatest lag, ms | Work, times the median's | Stolen | In fdatasync | Idle | Likely cause |
|---|---|--:|--:|--:|--:|--:|--:|---|
| answer | KBFSDEFF | 1 of 5 | 1145.5 | 0.6 | 0% | 0% | 93% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 5 | 9 of 18 | 143.1 | 1.0 | 0% | 20% | 46% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 1 | 3 of 18 | 129.3 | 1.2 | 0% | 24% | 37% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAGCDEFF | 1 of 18 | 366.5 | 2.7 | 1% | 0% | 93% | more work |
| verified statement | KAAIDEFF | 2 of 18 | 160.9 | 30.1 | 0% | 1% | 87% | more work |
| acknowledgements' p99 | KAAVDEFF | 1 of 1 | 1376.3 | 14.6 | 0% | 1% | 80% | more work |

No close waited for a member until the funding timeout.

## Where the time went at 750,000 a second

90000000 trades in 120.0 s of load and 12 batches. Members: 320; their processes: 15; replicas: 5; gateways: 8; Raft terms: 1. The schedule slipped by 0 ms. Failed checks: 0.

### The time beside the limit

|  | Measured, ms | Limit, ms | Ratio | The limit is |
|---|--:|--:|--:|---|
| acknowledgement, p50 | 42.2 | 8.8 | 4.8 | estimate |
| acknowledgement, p99 | 2424.8 | 8.8 | 274.8 | estimate |
| finality, p50 | 1216.0 | 281.0 | 4.3 | estimate |
| finality, p99 | 2535.3 | 281.0 | 9.0 | estimate |

A round trip from the checking machine to the idle leader took 2.7 ms, and the median replica's fdatasync 0.70 ms on average under load. An acknowledgement needs 3 round trips and one fdatasync. That estimate has no noise, so it understates the limit of p99: `--floor` supplies a measured one. Finality needs 8 round trips, 4 fdatasyncs, and 256.5 ms for the median batch's 9544214 trades, at an assumed 75 ns each to net, divided by a replica's cores (8), and 17.5 ns each to send.

### The phases of a close

Milliseconds from the scheduled close until that share of the machines had finished. A member's times are by its own clock.

| Phase | Median batch (7): half | 90% | last | tail | Slowest (2): half | 90% | last | tail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| replicas have published the calls | 100.0 | 127.0 | 127.0 | 0.00 | 100.0 | 148.0 | 148.0 | 0.00 |
| members have verified their calls | 98.5 | 124.2 | 172.6 | 48.5 | 97.2 | 124.5 | 2013.5 | 1889.0 |
| members' answers are applied | 334.0 | 348.9 | 373.9 | 25.0 | 373.9 | 389.4 | 2046.9 | 1657.4 |
| replicas have signed the result | 930.6 | 1247.7 | 1247.7 | 0.00 | 2319.7 | 2366.8 | 2366.8 | 0.00 |
| replicas have published the statements | 1482.4 | 1774.8 | 1774.8 | 0.00 | 2597.4 | 2853.3 | 2853.3 | 0.00 |
| members have verified their statements | 1312.7 | 1359.7 | 1901.7 | 542.0 | 2505.3 | 2542.1 | 3813.2 | 1271.1 |

On the leader:

| Step | Median batch, ms | Slowest, ms | Share of all closes |  |
|---|--:|--:|--:|---|
| `freeze_commit` | 10.3 | 9.5 | 1% | commit Freeze |
| `freeze` | 116.7 | 102.5 | 5% | net, and publish the calls |
| `previous_batch` | 0.00 | 0.00 | 1% | wait for the previous batch |
| `funding` | 246.9 | 1934.9 | 23% | wait for the members' answers |
| `close_commit` | 82.9 | 9.3 | 4% | commit CloseFunding |
| `close` | 695.6 | 263.6 | 25% | compute and sign the result |
| `certificate` | 5.4 | 48.1 | 1% | wait for a majority's signatures |
| `settle_commit` | 416.8 | 110.0 | 17% | commit Settle |
| `statements` | 101.5 | 119.7 | 3% | publish the statements |
| `verification` | 225.7 | 1215.8 | 21% | members verify them |
| total | 1901.7 | 3813.2 | 100% | until the last member has verified |

### Acknowledgements

| Trades of | Typical (p50), ms | Slowest 1% (p99) | Max |
|---|--:|--:|--:|
| all members | 42.2 | 2424.8 | 7962.6 |
| the dealer | 67.6 | 5013.5 | 7962.6 |
| members that use HTTP | 57.6 | 4718.6 | 7962.6 |

A member's own p99 was at most 121.9 ms for half of the members, 190.5 ms for 90%, and 5013.5 ms for the last. The median member waited for an acknowledgement during 100% of the load.

The hops of a command, over all nodes since each started. A round trip contains the hops that follow it, and the rest of it is the network's.

| Hop | Mean, ms | p50 | p99 | Commands | Messages |
|---|--:|--:|--:|--:|--:|
| `member_queue` | 17.1 | 12.8 | 47.5 | 2495685 | 2495685 |
| `member_round_trip` | 24.1 | 20.9 | 93.0 | 2495685 | 2495685 |
| `gateway_queue` | 2.8 | 1.7 | 11.8 | 2775821 | 298999 |
| `gateway_round_trip` | 20.8 | 14.0 | 227.5 | 2775821 | 342970 |
| `leader_queue` | 0.92 | 0.50 | 5.8 | 2776381 | 298999 |
| `commit` | 6.5 | 5.6 | 22.9 | 2776381 | 84003 |
| `verification` | 0.92 | 0.02 | 11.8 | 13881905 | 420015 |
| `admission` | 19.7 | 3.0 | 214.4 | 13881905 | 420015 |

### The machines during the load

The columns from Computing to Idle divide the time of the cores that the node may use. Other processes include the nodes that share those cores. The last three are shares of the elapsed time, the first and the last of them summed over threads. An idle node waits for the next trade, or for the hops and steps above.

| Node | Cores | Seconds | Computing | Kernel: sending, system calls | Interrupts | Other processes | Stolen | Waiting for disk | Idle | In fdatasync | Disk busy | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| leader 5 | 8 | 120 | 41% | 9% | 2% | 7% | 9% | 1% | 31% | 32% | 21% | 258% |
| follower 1 | 8 | 120 | 38% | 9% | 2% | 5% | 32% | 1% | 14% | 40% | 30% | 428% |
| follower 2 | 8 | 120 | 36% | 7% | 2% | 6% | 1% | 1% | 46% | 22% | 19% | 92% |
| follower 3 | 8 | 120 | 40% | 8% | 2% | 6% | 5% | 1% | 38% | 28% | 22% | 149% |
| follower 4 | 8 | 120 | 42% | 8% | 2% | 6% | 11% | 1% | 29% | 33% | 25% | 226% |
| gateway 2 (median) | 4 | 120 | 5% | 3% | 3% | 11% | 20% | 0% | 58% | 0% | 0% | 13% |
| gateway 1 (busiest) | 4 | 120 | 11% | 6% | 4% | 17% | 13% | 0% | 49% | 0% | 0% | 39% |
| member KAAFDEFF and 22 more (median) | 8 | 120 | 22% | 9% | 3% | 0% | 12% | 0% | 54% | 13% | 8% | 42% |
| member KAAHDEFF and 22 more (90th percentile) | 8 | 120 | 20% | 8% | 2% | 0% | 45% | 1% | 24% | 53% | 25% | 204% |
| member KAAIDEFF and 22 more (busiest) | 8 | 120 | 18% | 6% | 2% | 1% | 55% | 1% | 17% | 68% | 32% | 205% |
| the dealer | 8 | 119 | 25% | 6% | 2% | 0% | 27% | 0% | 40% | 5% | 3% | 119% |

### Why the last ones were last

The lag is behind the 90%, or behind the half where those are all. Work is a member's trades or a replica's processor time. The cause is inferred from these columns, which cover the whole load. Answers that were last together, in one entry, are left out.

| Phase | Last machine | Times last | Greatest lag, ms | Work, times the median's | Stolen | In fdatasync | Idle | Likely cause |
|---|---|--:|--:|--:|--:|--:|--:|---|
| answer | KAAADEFF | 5 of 11 | 1657.4 | 112.8 | 27% | 5% | 40% | more work; slower machine: stolen time |
| answer | KAAIDEFF | 2 of 11 | 69.0 | 11.4 | 55% | 68% | 17% | more work; slower machine: stolen time |
| answer | KADADEFF | 1 of 11 | 82.5 | 1.9 | 55% | 68% | 17% | slower machine: stolen time; slower machine: disk |
| answer | KAAHDEFF | 2 of 11 | 48.8 | 12.4 | 45% | 53% | 24% | more work; slower machine: stolen time |
| signature | replica 4 | 6 of 12 | 317.1 | 1.1 | 11% | 33% | 29% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 5 | 3 of 12 | 398.3 | 1.0 | 9% | 32% | 31% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 3 | 3 of 12 | 275.6 | 1.0 | 5% | 28% | 38% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAAADEFF | 10 of 12 | 1271.1 | 112.8 | 27% | 5% | 40% | more work; slower machine: stolen time |
| verified statement | KAAIDEFF | 2 of 12 | 582.9 | 11.4 | 55% | 68% | 17% | more work; slower machine: stolen time |
| acknowledgements' p99 | KAAADEFF | 1 of 1 | 4823.0 | 112.8 | 27% | 5% | 40% | more work; slower machine: stolen time |

No close waited for a member until the funding timeout.

## Where the time went at 40,000 a second

4800000 trades in 120.0 s of load and 12 batches. Members: 320; their processes: 320; replicas: 5; gateways: 10; Raft terms: 1. The schedule slipped by 0 ms. Failed checks: 0.

### The time beside the limit

|  | Measured, ms | Limit, ms | Ratio | The limit is |
|---|--:|--:|--:|---|
| acknowledgement, p50 | 17.8 | 7.5 | 2.4 | estimate |
| acknowledgement, p99 | 45.1 | 7.5 | 6.0 | estimate |
| finality, p50 | 198.7 | 39.6 | 5.0 | estimate |
| finality, p99 | 292.0 | 39.6 | 7.4 | estimate |

A round trip from the checking machine to the idle leader took 2.2 ms, and the median replica's fdatasync 0.81 ms on average under load. An acknowledgement needs 3 round trips and one fdatasync. That estimate has no noise, so it understates the limit of p99: `--floor` supplies a measured one. Finality needs 8 round trips, 4 fdatasyncs, and 18.4 ms for the median batch's 508654 trades, at an assumed 75 ns each to net, divided by a replica's cores (4), and 17.5 ns each to send.

### The phases of a close

Milliseconds from the scheduled close until that share of the machines had finished. A member's times are by its own clock.

| Phase | Median batch (9): half | 90% | last | tail | Slowest (7): half | 90% | last | tail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| replicas have published the calls | 27.0 | 45.0 | 45.0 | 0.00 | 28.0 | 91.0 | 91.0 | 0.00 |
| members have verified their calls | 35.8 | 43.2 | 68.7 | 25.5 | 34.3 | 39.9 | 137.5 | 97.6 |
| members' answers are applied | 70.0 | 73.5 | 83.3 | 9.8 | 57.7 | 58.2 | 162.3 | 104.1 |
| replicas have signed the result | 163.5 | 242.6 | 242.6 | 0.00 | 245.8 | 351.0 | 351.0 | 0.00 |
| replicas have published the statements | 180.4 | 282.3 | 282.3 | 0.00 | 271.9 | 382.0 | 382.0 | 0.00 |
| members have verified their statements | 194.5 | 207.8 | 235.2 | 27.4 | 282.4 | 293.0 | 332.1 | 39.1 |

On the leader:

| Step | Median batch, ms | Slowest, ms | Share of all closes |  |
|---|--:|--:|--:|---|
| `freeze_commit` | 6.7 | 6.1 | 2% | commit Freeze |
| `freeze` | 20.3 | 15.9 | 7% | net, and publish the calls |
| `previous_batch` | 0.00 | 0.00 | 1% | wait for the previous batch |
| `funding` | 56.3 | 140.3 | 25% | wait for the members' answers |
| `close_commit` | 6.6 | 8.3 | 3% | commit CloseFunding |
| `close` | 69.0 | 75.1 | 31% | compute and sign the result |
| `certificate` | 5.3 | 5.4 | 3% | wait for a majority's signatures |
| `settle_commit` | 10.5 | 16.9 | 5% | commit Settle |
| `statements` | 2.9 | 3.9 | 1% | publish the statements |
| `verification` | 57.6 | 60.2 | 22% | members verify them |
| total | 235.2 | 332.1 | 100% | until the last member has verified |

### Acknowledgements

| Trades of | Typical (p50), ms | Slowest 1% (p99) | Max |
|---|--:|--:|--:|
| all members | 17.8 | 45.1 | 272.4 |
| the dealer | 17.2 | 38.4 | 92.2 |
| members that use HTTP | 17.8 | 45.8 | 272.4 |

A member's own p99 was at most 34.6 ms for half of the members, 50.7 ms for 90%, and 115.2 ms for the last. The median member waited for an acknowledgement during 82% of the load.

The hops of a command, over all nodes since each started. A round trip contains the hops that follow it, and the rest of it is the network's.

| Hop | Mean, ms | p50 | p99 | Commands | Messages |
|---|--:|--:|--:|--:|--:|
| `member_queue` | 2.5 | 2.1 | 12.0 | 3769157 | 3769157 |
| `member_round_trip` | 15.2 | 14.5 | 31.7 | 3769157 | 3769157 |
| `gateway_queue` | 1.4 | 1.1 | 7.5 | 3788441 | 530452 |
| `gateway_round_trip` | 9.7 | 9.6 | 21.9 | 3788441 | 399452 |
| `leader_queue` | 1.3 | 1.2 | 3.8 | 3788607 | 530452 |
| `commit` | 4.3 | 4.0 | 9.9 | 3788607 | 53463 |
| `verification` | 0.43 | 0.02 | 8.1 | 18943035 | 267315 |
| `admission` | 0.79 | 0.33 | 9.2 | 18943035 | 267315 |

### The machines during the load

The columns from Computing to Idle divide the time of the cores that the node may use. Other processes include the nodes that share those cores. The last three are shares of the elapsed time, the first and the last of them summed over threads. An idle node waits for the next trade, or for the hops and steps above.

| Node | Cores | Seconds | Computing | Kernel: sending, system calls | Interrupts | Other processes | Stolen | Waiting for disk | Idle | In fdatasync | Disk busy | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| leader 5 | 4 | 120 | 32% | 10% | 5% | 18% | 1% | 1% | 34% | 21% | 12% | 143% |
| follower 1 | 4 | 120 | 24% | 7% | 4% | 12% | 2% | 1% | 49% | 20% | 13% | 58% |
| follower 2 | 4 | 120 | 22% | 8% | 4% | 11% | 15% | 2% | 38% | 30% | 19% | 100% |
| follower 3 | 4 | 119 | 23% | 8% | 3% | 7% | 36% | 2% | 21% | 50% | 32% | 193% |
| follower 4 | 4 | 120 | 30% | 9% | 4% | 12% | 8% | 2% | 36% | 30% | 19% | 126% |
| gateway 8 (median) | 2 | 120 | 7% | 4% | 3% | 16% | 28% | 0% | 42% | 0% | 0% | 22% |
| gateway 3 (90th percentile) | 2 | 120 | 14% | 7% | 7% | 32% | 7% | 0% | 33% | 0% | 0% | 67% |
| gateway 6 (busiest) | 2 | 119 | 14% | 7% | 7% | 33% | 5% | 0% | 33% | 0% | 0% | 70% |
| member KAESDEFF (median) | 1 | 120 | 4% | 1% | 0% | 2% | 7% | 0% | 85% | 0% | 0% | 3% |
| member KADUDEFF (90th percentile) | 1 | 120 | 12% | 3% | 1% | 11% | 6% | 0% | 67% | 1% | 0% | 9% |
| member KAABDEFF (busiest) | 1 | 120 | 39% | 11% | 5% | 17% | 4% | 0% | 23% | 1% | 0% | 22% |
| the dealer | 2 | 120 | 23% | 15% | 8% | 4% | 2% | 0% | 47% | 0% | 0% | 24% |

### Why the last ones were last

The lag is behind the 90%, or behind the half where those are all. Work is a member's trades or a replica's processor time. The cause is inferred from these columns, which cover the whole load. Answers that were last together, in one entry, are left out.

| Phase | Last machine | Times last | Greatest lag, ms | Work, times the median's | Stolen | In fdatasync | Idle | Likely cause |
|---|---|--:|--:|--:|--:|--:|--:|---|
| answer | KAJZDEFF | 1 of 10 | 104.1 | 0.7 | 14% | 1% | 73% | slower machine: stolen time |
| answer | KAGGDEFF | 1 of 10 | 31.8 | 1.0 | 15% | 1% | 70% | slower machine: stolen time |
| answer | KAAVDEFF | 2 of 10 | 15.0 | 5.5 | 44% | 2% | 29% | more work; slower machine: stolen time |
| answer | KABZDEFF | 1 of 10 | 24.0 | 2.7 | 31% | 1% | 50% | more work; slower machine: stolen time |
| signature | replica 3 | 10 of 12 | 236.9 | 1.0 | 36% | 50% | 21% | slower machine: stolen time; slower machine: disk |
| signature | replica 4 | 1 of 12 | 79.0 | 1.2 | 8% | 30% | 36% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 2 | 1 of 12 | 25.8 | 1.0 | 15% | 30% | 38% | slower machine: stolen time |
| verified statement | KAAADEFF | 4 of 12 | 33.2 | 112.7 | 2% | 0% | 47% | more work |
| verified statement | KAADDEFF | 2 of 12 | 32.9 | 20.7 | 43% | 1% | 37% | more work; slower machine: stolen time |
| verified statement | KAABDEFF | 2 of 12 | 25.1 | 32.1 | 4% | 1% | 23% | more work |
| verified statement | KAGKDEFF | 1 of 12 | 39.1 | 1.0 | 15% | 1% | 71% | slower machine: stolen time |
| acknowledgements' p99 | KADNDEFF | 1 of 1 | 64.5 | 1.6 | 32% | 1% | 47% | slower machine: stolen time |

No close waited for a member until the funding timeout.
