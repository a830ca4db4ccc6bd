# Acknowledgements without a tick

## Problem

Release 0.6.0 acknowledged in 21 ms on an idle host, and in 41 to 50 ms on separate machines whose limit is 7. The metrics of each hop, which came first, showed 17 of the 21 ms as waits for the
[common tick](gateways.md#a-common-tick) of 12 ms: 7 at the member, 5 at the gateway and 5 at the leader. But that tick also kept groups large and packets few, and both cost more than trades do.

## Method

`kairn bench --batches 2 --batch-interval-ms 3000`, from a cold start, on an otherwise idle 32-core EPYC virtual machine, with the data on a tmpfs and builds without LTO. The members' checks passed in every run; the audit did not run.
CPU is a process's whole life divided by the trades, so it includes the start.

*Small machines* are emulated. A TUN device delays every packet by 1.1 ms. A preloaded library makes replicas and gateways spin for 40 µs in each send and receive, and sleep 0.4 ms in each fdatasync.
Ten one-thread gateways, all members and the delaying process share the cores that the replicas leave. That is harsher than separate machines in processor time, and has none of their stalls.

## Two designs

**A short tick** keeps the common period, at 2 or 4 ms, on a timerfd. A lead is the fastest TCP handshake plus a margin of 0.4 or 0.7 ms. It is `experiments/short-tick.patch`.

**No tick** is `kairn-api/src/pacer.rs`. The first idea was to send only when an answer returns. With a fixed window, however, 320 members keep a saturated replica's queue at the window divided by its
speed, and distant sites get one message a round trip. So a hop has a short interval that grows with the standing delay, and its window only covers a stall.

| Hop | Interval if all is answered | Otherwise | Added for each ms of standing delay above 3 | At most |
|---|---|---|--:|--:|
| member | 0 | 5 ms | 3 ms | 32 ms |
| gateway | 0 | 0.6 ms a gateway, and at least 2 ms, divided by the leader's cores | 1 ms | 12 ms |
| leader | 0.25 ms for each command of the last entry, up to the next column | 8 ms divided by its cores | 1 ms | 12 ms |

Three runs each, alternately. The tick has the better of its two periods where both ran. Messages are groups, bundles and entries a second. CPU is µs a trade for the median replica, the busiest one and all gateways.

| Case | Design | Ack p50, ms | p99, ms | Messages | CPU |
|---|---|--:|--:|--:|--:|
| 2,000/s, three 2-core replicas, 2 gateways | 0.6.0 | 20.5 to 21.4 | 28 to 31 | 1,730; 200; 110 | 243; 266; 254 |
| | tick of 2 ms | 5.1 to 5.9 | 11 to 16 | 1,970; 830; 430 | 306; 354; 324 |
| | **no tick** | **2.8 to 3.0** | 10 to 12 | 1,970; 1,410; 1,090 | 397; 539; 373 |
| 40,000/s, five 2-core replicas, 2 gateways | 0.6.0, one run * | 29.8 | 54 | 16,200; 200; 110 | 20; 23; 28 |
| | tick of 2 ms | 10.5 to 12.5 | 29 to 37 | 27,100; 1,030; 460 | 35; 43; 61 |
| | **no tick** | 14.9 to 16.2 | 33 to 36 | 20,800; 1,010; 290 | 25; 33; 48 |
| 400,000/s, three 4-core replicas, 4 gateways | 0.6.0, one run * | 32.5 | 62 | 26,400; 370; 110 | 4.4; 4.6; 6 |
| | tick of 4 ms | 43 to 59 | 138 to 200 | 28,900; 1,060; 270 | 5.2; 5.2; 7 |
| | the same * | 26.6 to 29.1 | 50 to 52 | 49,600; 1,040; 270 | 6.5; 6.8; 10 |
| | **no tick** | 22.7 to 24.7 | 56 to 72 | 34,200; 1,270; 410 | 6.0; 6.5; 9 |
| small machines, `market` at 40,000/s, five 3-core replicas | 0.6.0 | 43.5 to 50.9 | 75 to 97 | 19,900; 1,280; 150 | 39; 46; 104 |
| | tick of 4 ms | 31.2 to 46.6 | 57 to 94 | 28,900; 3,350; 400 | 53; 63; 154 |
| | **no tick** | **27.3 to 29.3** | 47 to 52 | 27,800; 3,930; 590 | 55; 77; 160 |
| small machines, `peak` at 40,000/s, five 1-core replicas | 0.6.0, one run * | 49.4 | 78 | 15,200; 930; 105 | 23; 29; 74 |
| | tick of 4 ms | 38.4 to 52.2 | 75 to 100 | 20,000; 2,570; 200 | 29; 35; 99 |
| | **no tick** | 39.4 to 42.0 | 70 to 72 | 15,900; 1,080; 200 | 25; 32; 80 |
| every round trip 20 ms, 40,000/s, one run | 0.6.0 * | 118 | 177 | 9,600; 500; 170 | 20; 24; 39 |
| | **no tick** | 77 | 137 | 21,100; 2,790; 490 | 34; 46; 81 |

Rows with * had the earlier load driver, which adds about 1.8 ms and submits nothing by HTTP. Outside `market`, the rows without a tick come from an earlier series of runs than the tick's.
The host took processor time during the tick's second runs, which are its upper figures. Its p99 at 400,000/s differs so much between the two drivers that the driver is the likely cause.

**No tick is kept.** On `market` it is 3 ms ahead of the tick's best run, and one set of constants serves every case: on 1-core replicas its groups fell to 0.6.0's number by themselves. The tick needs a period for each
deployment. It wins at 40,000/s on one host, for 40% more processor time. It also sends fewer packets at the leader, which separate machines may reward more than this emulation does.

**The cost** is a quarter more processor time at 40,000/s on two cores, and 40 to 65% more on `market`. The replicas' time per trade therefore moved away from its target. Finality p99 on `market`, of two batches, was 660 to 700 ms before and 760 to 890 after.

### Constants that lost

| Change | Result |
|---|---|
| A group every 4 ms, 2 ms for each ms above 4, and half of that delay at the other hops | `market`: 28.8 to 34.6 ms, with 13% more groups. More groups only moved the wait into verification. |
| A group every 7 ms | The same median as 4 ms at 80,000/s (27.0 and 27.5), for 8% less processor time. The optimum is flat. |
| The leader keeps its whole interval when idle | 6.9 ms at 2,000/s on four cores *, of which 2.2 were waits at the gateway and the leader. They are 1.0 now. |
| A base round trip of at most 50 ms | At 20 ms a hop, members took the distance for congestion: 89 ms *, of which 19 in their queue. It is 80 ms now. |
| The recent round trip is the least of 25 to 50 ms, however few answers came | A member with 20 trades a second compared two answers with the best of a minute, so jitter could pass for congestion. A period now has at least three answers. This came after the runs above. |

The base round trip is the least of the last 30 to 60 s. A member that starts during congestion therefore backs off too little, and a path that becomes longer counts as congested for up to a minute.
In the unit test's model, a server at twice its capacity keeps a round trip of 23 ms: between the ideal 13, and the 32 of the windows alone.

## The leader answers too

The leader sends every gateway its replies, beside the gateway's source, and the gateway passes on the first. That needs no new message. It stops on one core, and while its commits show a standing delay.
The median fell by 0.3 ms at 2,000/s, 1.5 at 40,000/s, 2.7 at 400,000/s and 1.8 on small machines at 80,000/s, in one run each. On `market` the gain was within the noise (28.8 to 34.6 against 29.8 to 30.3),
for 8% of the leader's time. It stays because a stalled source then delays no acknowledgement, which a test shows in virtual time.

## Overload

600,000/s on three 1-core replicas for two batches of 10 s, three runs each. Both accepted 300,000/s, except for 294,000 in one run without a tick. Only the runs without a tick had the newer driver.

| The light members' p99, ms | 0.6.0 | No tick |
|---|--:|--:|
| without gateways | 403, 494, 778 | 473, 655, 762 |
| 4 gateways | 152, 249, 295 | 167, 210, 276 |

## Where the time goes now

Means for a group of `market` on the small machines, in ms. The limit is six hops and one sync.

| | Member's queue | To the gateway and back | Gateway's queue | Leader's queue | Commit | Verification | Admission | To the leader and back, and the wait for verification | Sum |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 9.1 | 5.1 | 4.3 | 4.3 | 5.2 | 6.4 | 1.1 | 6.3 | 41.8 |
| no tick | 3.8 | 4.5 | 2.3 | 1.7 | 5.1 | 2.4 | 0.3 | 5.5 | 25.6 |
| limit | 0 | 2.2 | 0 | 0 | 2.7 | 0 | 0 | 2.2 | 7.1 |

The target of 15 ms is missed there. Verification and the wait for it take about 5 ms, on `Admission`'s own thread for entries below 32 KiB. They also cause the standing delay that makes the three queues 7.8 ms instead of about 4.5.
These runs preceded the key tables. Cheaper verification, beside the commit, is the next step. The other 5 ms above the limit are the emulated cost of packets, and threads that wait for a core.

## The tolerated delay

On separate machines a member sent a group every 13 ms, and a gateway a bundle every 3.5 ms, although their shortest intervals are 5 and 1.5. The later hops' queues and the network's jitter exceed the 3 ms that every hop tolerated,
so the backoff never ended. These runs of `market` at 40,000/s alternated on target A's 336 machines, for three batches each. The floor was 9.7 ms at the median and 36 at p99. The hops are means, in ms.

| Tolerated by members; gateways, ms | The leader's stolen time | Ack p50; p99 | `member_queue` | `gateway_queue` | Member's round trip | Groups, thousands |
|---|--:|--:|--:|--:|--:|--:|
| 3; 3 | 9% | 28.4; 80 | 6.4 | 2.1 | 19.6 | 658 |
| **9; 7** | 5% | 20.9; 58 | 2.7 | 1.6 | 18.0 | 923 |
| 9; 3 | 12% | 27.1; 77 | 3.8 | 2.9 | 23.1 | 827 |
| 9; 7, and a group every 3 ms | 3% | 19.8; 65 | 1.7 | 1.7 | 16.5 | 1,063 |
| 3; 3 | 31% | 33.3; 99 | 8.8 | 2.9 | 23.3 | 569 |
| **9; 7** | 47% | 45.3; 150 | 8.3 | 3.8 | 35.3 | 584 |

The leader's stolen time varied more than the variants, so these runs do not rank them by the median. They do show the member's queue, which fell by over 3 ms at a similar round trip, for 40% more groups. With a leader that lost at most 1%,
three longer runs with 9 and 7 had medians of 16.1, 17.3 and 17.8 ms, against 18.3 to 20.9 on [other machines](market-capacity.md#target-a-again) before. The shorter interval gains another millisecond in the queue for 15% more groups, and had the worse tail, so it was not taken.

**The target of 15 ms is still missed.** In the run of 17.8 ms the three queues were 5.2 ms together, and the three round trips with the sync 12.5. Without any queue each hop would send a packet for each command, which the leader cannot receive.

On one busy host, three runs each alternated with 0.6.0. At 2,000 trades/s the median was 3.4 to 3.8 ms, against 22 to 23. On `peak` at 40,000/s with five 1-core replicas and four gateways it was 20 to 21 ms, against 28 to 29, and 22 to 24 with the earlier tolerance (two runs).
The median replica there took 11.9 to 12.3 µs a trade, against 12.6 to 14.5, so **half of 0.6.0's time is missed.** A follower's profile is flat: the signatures' sums are 12% of it, the kernel 16%, and no other function has over 2.2%.

## Mixed releases

Four mixtures of 0.6.0 and this design among replicas, gateways and members settled every trade, at a median of 24 to 48 ms on a busy host. A gateway of 0.6.0 reads the new interval as its tick.
A member of 0.6.0 gets no tick from a new gateway, and waits 15 ms for each group.

## Smaller changes

| Change | Gain |
|---|---|
| A stream is flushed once it has its member's control command, other than a funding answer. The node had waited for the periodic flush, because it answers only what its books show. | Medians of 15 Python calls, from 0.6.0 to a debug build, on a busy host: a hold 114 to 14 ms, a release 182 to 16, a withdrawal 214 to 35. About 15 ms of each gain is the pacing. A withdrawal still looks up its key and projects its shortfall. |
| TCP's least retransmission timeout is 50 ms. With 20 ms, a peer's delayed ACK of 40 ms would cause needless copies. | Not shown. With 0.5% loss, finality p99 was 426, 486 and 492 ms without it, and 166, 504 and 565 with it. Three runs of eight batches are too few, or another wait hides it. |
| A submission of up to 16 KiB is decoded, and one of up to 100 rows is answered, on the request's thread. | Not measured by itself. |

## Not built

- **One request for a Python write.** The order token must be issued after every request that the write may override has begun. A token from the last response is older, so another client's change in between would refuse the write.
- **Earlier hedges.** A slow gateway still delays its members for the 50 ms of [hedging.md](hedging.md) or more. Funding calls from two replicas [came later](hedged-pages.md).
- **No backoff within a reopened append stream.** By its source, openraft 0.10.2 can sleep for a whole backoff before the second append of such a stream. A backoff that is zero while a stream is open (`experiments/stream-backoff.patch`)
  changed no pause of a follower by a millisecond, in virtual time, after two restarts and five resets or partitions of up to 4 s. The likely cause is that a stream after a failure is a probe of one append. The wait of up to 200 ms before the next attempt remains.
- **A faster first batch.** Target A does not need it. In a run of 12 batches from a cold start, the first had an ack p99 of 39 ms and a finality p99 of 248, and the others 39 to 52 and 182 to 298. The first batch after a failover was not examined.
- **Preparing the next segment on another thread.** Purges have their own thread. A switch of segments still adds three syncs to one append in 64 MiB.
