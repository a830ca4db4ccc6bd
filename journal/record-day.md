# A record day, and a million trades a second

## The questions

One host cannot offer these rates, and has no real round trip.

1. What does the dealer wait for at 1,000,000 trades/s? [The cause was inferred](market-capacity.md#a-million-a-second-twice-more), and has no profile.
2. With the leader's placement, what does the loss of the leader's site cost, and does `load verify` finish? This rehearses target G on B's 29 machines.
3. On those machines, what do `peak` at 2,000,000/s and TigerBeetle reach?
4. At target A, jitter keeps the senders' backoff on. Does a tolerance for it lower the median? One host has no such jitter, so that needs A's 336 machines.
5. Does a close stay flat for 360 live batches (target C)? The members of that hour need more memory, disk and cores than the host has free.
6. Does the rehearsal's result hold when each member has a machine of its own, which multiplies the gateways' packets (target G)?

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

Each run had 12 batches, and no audit.

| Offered, trades/s | Build | Result |
|---|---|---|
| `market`, 750,000 | before the day's features | 733,000 settled a second. Ack p50 42 ms and p99 2.4 s: 159 ms for the light members, and 5.0 s for the dealer, which was behind in the first three batches. From the fourth on, ack p99 was 113 to 315 ms, and finality p99 1.2 to 1.8 s. |
| `market`, 750,000 | `4e7ab7bf` | **Failed.** The dealer managed about 50,000 rows a second from the start, and fell 127 s behind. The others settled 5 million trades a batch. Stopped without a report. |
| `market`, 1,000,000 | between those | Each batch settled 5.1 to 13.4 million, 754,000 a second on average, after 3 to 6 s. The dealer fell 80 s behind, and had caught up 60 s after the load. Stopped before its report. |
| `peak`, 2,000,000 | the new windows only | 1,839,000 settled a second, all in their first batch. Ack p50 208 ms. The dealer was 25 s behind from the first batch on, and finality p99 was 5.6 s. Two leaders handed over for slow disks. |

In the first run a replica spent 4.9 to 7.0 µs and wrote 170 bytes a trade. In the second, the dealer's machine had lost 41% of its demand for processor time since its start, and a replica fell 15 s behind too.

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
What stands in the way is in the tables below: an acknowledgement crosses six links and three queues, and a close has three steps of 55 to 70 ms.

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
