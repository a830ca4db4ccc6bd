# The dealer's collapse, and shares under overload

## Problem

On separate machines at 1,000,000/s the dealer's node got a fifth of its rows through, with idle cores ([the runs](market-capacity.md#a-million-a-second-twice-more)). The inferred cause was that late matches read the index's files.
**That guess was wrong.** A run with samples of every node's metrics showed the dealer's 68 open groups without an answer for 8 to 14 s, from the first close on, with 3 million unmatched trades at most, and replicas at half of their cores.

Figures of one host are from builds without LTO, with data on tmpfs, pinned cores, and compilers at a load average of 70 to 200. Unless a table has repeats, each ran once, so only large differences count.

Three counters now divide the time of the leader's proposals, of a node's outbox and of its books by what they wait for: `proposal_delay_seconds`, `outbox_delay_seconds` and `books_delay_seconds`.

## The leader

| Cause | Evidence | Change |
|---|---|---|
| Each member started an overload with credit for up to 131,072 rows at strict priority: about 20 million in all, or 12 s of traffic. The dealer spent its own in 0.4 s, and was then the only heavy member. | The length of the stall, by calculation | All members together save 2^20 rows a core. |
| The window of `Admission` was the best of the last four periods of 80 ms. Once a report took longer than that, it shrank in each round trip. | After a site's loss at only 200,000/s, commands in flight stayed flat while the queue grew. | The best of 12 periods, plus three times the fastest recent commit. |
| Under overload heavy groups stopped for each close, and a standing queue of 256 KiB, which is 3 ms of work, counted as overload. | `proposal_delay_seconds` | With four cores they go on for a second of a close. The queue must hold 60 ms of work. |
| Shares were relative to the member that owed most, at most 32, and came as refunds to one gateway's lane. | The dealer is 113 times the median member. One dead member would have left everybody else one share. | 1 to 1,024 shares, relative to the upper quartile, and no refunds. |
| Two prepared entries waited for `Admission`, which is 2 ms. | Followers fell behind with that thread at 0.6 cores. | 32. Its gain was not isolated. |
| A second copy of a group gets the stored answer, whose duplicates counted as matches again. The count ran out early, and gateways then charged real matches as repeats. A count above 16 million had the same effect. | By reading, after the end of a backlog had stalled for 2.4 s | Copies count nothing, and the bound is 250 million. |

With the first five changes, except the 60 ms, the separate machines accepted about 900,000/s of 1,000,000. No batch was empty, and the dealer's ack p99 fell from 43 s to 18 s.

**A failed version** gave a group the shares that its member had when it arrived. A dealer that had just matched everything then had one share, for which a full group waits a minute: it stalled for 8 s with a group at the head of its lane. Shares now change every 100 ms, also for waiting groups.

**Back pressure on trades with a lagging member was not built.** It needs a deferral in the ledger, and a test for a dead counterparty that a legitimate lag passes. The shares have the same effect while the leader is the bottleneck.
They do nothing if the member's own node is, which remains [K5](bugs/K5-funded-member-excluded-under-overload.md).

## Who is light

Let light members send the part *a* of the offered rows, and let all others submit in order at the speed *v*. At twice the capacity, *a* + (1 - *a*)*v* = 1/2, and *a*² + (1 - *a*²)*v* of the trades are matched.
That is 70% of the capacity for the max-min fair share (*a* = 0.3), and 90% only for *a* = 0.1. Outboxes that send matches first do better. `overload_model.rs` for 60 s, at twice the capacity, where 244 members are below the max-min share:

| Credit, as a part of the mean heavy member's rows | Members on time | Matched, with 1 million rows in an outbox | Without that limit |
|---|--:|--:|--:|
| 1.2, shares at arrival | 260 | 78% | |
| 0.8, shares at arrival | 228 | 85% | 91% |
| 0.6, shares at arrival | 189 | 84% | 89% |
| 0.8, as built | 218 | 89% | 94% |

At 1.2 times the capacity 96% is matched, at 1.5 times 87%, and at four times 90%, with no member on time. Trusted trades keep the credit of 1.2. The model's test now takes 0.8 of the max-min share as light, and requires 80% instead of 70%.

## Fewer groups

On three 1-core replicas, 170,000/s accepted only 100,000 to 200,000, while 400,000/s accepted 230,000. The difference was 10,000 groups a second against 5,000. Those two points give about 50 µs a group and 3 µs a trade.
Light members got prompt answers, so they kept their interval of 32 ms at most, and their groups took half of the core.

Under overload, a leader with at least 100 members a core now delays each trade group by 30 ms. A node that sees a standing delay of 25 ms for half a second lengthens its interval to 80 ms. Groups fell to 3,700 a second.
Charging each group to the credit, the earlier plan, was rejected by reasoning: it makes members heavy, and saves a group only by stopping them.

## Target H on 1-core replicas

`market` on three 1-core replicas with two gateways, for three batches. At 130,000/s the network kept target B's limits (ack p99 189 ms, finality p99 1.2 s), and settled 1.2 million trades a batch. At 170,000/s it did not, and settled 1.3 to 1.6 million.
The builds before and after all changes then ran alternately at 340,000/s, at a load average of 300. Those runs were ended after the third batch, without the members' final checks.

| Build | Settled in batches 1, 2 and 3, millions | | |
|---|--:|--:|--:|
| before | 1.91, 0.64, 1.90 | 1.36, 0.42, 2.07 | 1.75, 0.40, 1.96 |
| after | 2.03, 1.95, 2.19 | 2.28, 1.55, 2.11 | 2.22, 2.50, 2.81 |

Every batch now settles more than at 130,000/s, because groups are larger under overload. The old build did so on average too, but not in the batch after its first close. Complete runs at 300,000/s passed the members' checks, and settled 176,000 trades a second without the delay of groups, and 218,000 with it.

**Light members miss their 250 ms.** In the last of those runs, half of the members had an ack p99 of at most 795 ms, and the report's light members 7.7 s. Members near the share become heavy during a close, which takes the one core for seconds,
and stay so. The others wait for the window of `Admission`, the delay and their interval, which together are about 250 ms. The larger window and the delay traded their latency for the rate.

## The dealer's node

At 300,000 rows a second its task for events was saturated: 0.5 s a second in `apply_page`, 0.25 s for the outbox, and 0.2 to 0.55 s waiting for the books' lock. **Wrong guess:** that those readers were the lookups of waiting rows, or `/metrics`.
They had 4% of the samples. The lock was granted to a keyed request in the load driver's task, which was generating overdue trades for up to 128 requests without yielding.

That lookup now has a task of its own if it must wait, and the driver yields after a full request. The books apply the next page while the outbox takes the last, and the outbox prefetches rows and ids. The changes were measured together,
with `market` at 1,000,000/s, 80 members, one 5-core replica and the dealer on 4 cores:

| | Waiting for readers, s a second | The dealer's rows a second, from 20 to 30 s | Its queue then | Unmatched trades then |
|---|--:|--:|--:|--:|
| before | up to 0.11; 0.8 in another run | 49,000 | 1.6 million | 8.1 million |
| after | under 0.02 | 360,000 | 0.3 million | 3.9 million |

## What stands in the way of 1,000,000/s

- **`Admission` is one thread.** It takes 0.6 cores at that rate on separate machines, which lose a fifth of their time to other tenants, and bursts are twice the rate. On one host it ran for 1.85 s of 4, and waited 0.85 s for a core, and 0.07 s for locks.
- **A dealer's books are one thread,** and book about 400,000 of its trades a second when it lags, because each then arrives twice: as the counterparty's trade, and as its own match.
- **A funding answer waits behind the node's earlier control commands,** 128 at a time. A dealer that catches up had up to 1,400 single holds open. Letting the answer overtake them would settle trades that the back office has asked to hold, so it was not built.

## Separate machines afterwards

Each ran once, for 12 batches. At 750,000/s light members had an ack p99 of 159 ms. The dealer was up to 7.7 s behind in the first three batches, and within about 250 ms from then on. Its node grows by 200 MB a second at first, and unlike a replica
it [touches no memory ahead](memory.md). That was not built, because a first touch is fast on the host that could have measured it.

At 1,000,000/s no batch was empty, and 754,000 trades a second settled. The dealer's books were saturated from the first seconds, and it ended 80 s behind. A later run at 750,000/s, in which the dealer's machine lost 41% of its time to other tenants, ended
with the dealer 127 s behind. On one host the two builds cost the dealer the same, 2.6 to 2.7 µs a trade of the network in two alternating runs each, and its books were busy for about 60% of the time.

## Past the targets, on one host

| Run | Result | The limit |
|---|---|---|
| `peak --matched` with two members and one instrument, at 300,000/s | Ack p99 26 ms, finality p99 404 ms. A replica used one core. | none |
| The same at 600,000/s | The first batch settled 5.7 million trades. Then the rate fell to about 400,000/s, and ack p99 was 7.4 s. | The pair's quota of 5 million unsettled trades, by inference, and [F450](bugs/F450-busy-pair-stays-slow-after-its-quota.md). After that fix both batches settled 5.9 million, and ack p99 was 1.6 s. |
| `market` at 720,000/s with 50 million waiting, 40 members, one 6-core replica | The members' checks passed. The replica took 7.1 GB and the dealer 5.1. A close took 0.2 to 0.33 s, and 1.2 ms when nothing had changed. A snapshot wrote under 100 MB. Ack p99 was 2.8 s, with the other members' eight cores saturated. | The dealer's `/metrics` took over a second, because each scrape scanned its backlog twice. It now reuses that scan for up to 30 s. |

## A replica's cost

`kairn bench --rate 500000 --matched --batches 2 --replicas 3 --replica-cores 3 --gateways 2 --audit never`, with the set-up:

| µs a trade, the range of three replicas | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| release 0.6.0 | 4.4 to 4.5 | 5.0 to 5.1 | 4.0 to 4.3 |
| now, alternating with it | 3.1 | 3.3 to 3.4 | 3.3 to 3.5 |

The aim was half of release 0.6.0, and is missed. No stage was made cheaper here. `market` took 3.2 to 3.9 µs on one replica at 700,000 to 1,000,000/s, and no group of threads has much more than a fifth of that.

`replica_written_bytes` now counts the 4 KiB blocks that each write changes, and not the kernel's charge. A `market` trade takes 197 bytes at 300,000/s, and a matched `peak` trade 128. [storage-cost.md](storage-cost.md#where-a-replica-stands) says why 100 is out of reach.
