# How long a member waits before it signs a group

## Problem

The design sends a group at most every 20 ms, and at once after an idle 20 ms. With 320 members at
40,000 trades/s, that is about 11,000 groups a second of under four trades each. On five 1-core virtual
machines the followers had no idle time. Acknowledgements took seconds, members missed the funding
timeout, and their trades rolled: 81,000 of 2,400,000 trades settled in their first batch.

Per-thread CPU on a follower showed where the core went: 36% in the replica's network and signature
threads, 8% in the two stages, and over 50% in the machine's user-space network tunnel and the
hypervisor. The estimate of 50 to 60 µs per request and reply held only for packets that arrive in
bulk. One at a time, each packet costs about 85 µs, and TCP's acknowledgements are packets too.

## Tried

Single runs of two or three batches, five 1-core replicas, the 320 members on one other machine. The
machines were noisy (steal time up to 185% on the members' machine), so only large differences count.

| Rule | Packets a second into a follower | Idle | Ack p50 / p99 | Outcome |
|---|--:|--:|--:|---|
| at once, then every 20 ms | not counted | 0% | 2.5 s / 10.8 s | collapses; members' disks also shared |
| always wait 30 ms; events every 250 ms | about 3,700 | 0 to 3% | 565 ms / 1.9 s | 38% settle in their first batch |
| always wait 60 ms; longer forwarding and proposal intervals | 1,800 to 2,100 | 30 to 38% | 200 ms / 844 ms | all settle; the first batch hit page faults |
| wait 20 ms, more under congestion (chosen), with `memory.md` | 1,900 to 2,700 | 0 to 2% | 90 ms / 496 ms | all settle |

A wrong guess: that the first run's collapse came from 320 outboxes syncing on one disk. With the
members' data in memory it collapsed too.

## Choice

No fixed wait suits both kinds of machine: 60 ms breaks the 50 ms limit everywhere, and 20 ms overloads a
machine with expensive packets. So the member measures. The wait is four times the queueing delay
(the smoothed round trip above its minimum), between 20 and 250 ms. Using the excess, not the round trip
itself, keeps a distant leader from counting as congestion. A group of 16 or more trades waited 10 ms
([now 20, and 10 from 256](capacity.md#fewer-groups-and-messages)), and under congestion a share of the longer wait that falls with its size. The first trade after an idle second goes at once, so a person at a command line
does not wait.

Always waiting, instead of sending the first trade at once, has the same worst-case wait and makes a
third to a half fewer groups for a member with 50 trades a second.

## A common tick

A plain request and reply between 80 connections and one 1-core machine, 2,000 a second, took 35 to 60% of
the core when the requests were spread evenly, and 13 to 24% when they all came in one burst every 40 ms.
The tunnel pays per wake-up more than per packet. So members were made to send on multiples of a tick, with
their clocks set to within 2 ms (`experiments/common-tick.patch`, which applies to `bbaaa01`). Single runs of two batches, 320 members on
40 machines:

| Tick | Followers' idle time | Ack p50 / p99 |
|---|--:|--:|
| none: the rule above | 6 to 14% | 94 / 522 ms |
| 25 ms, with shedding still on (`hedging.md`) | 0 to 6% | 639 / 1,950 ms |
| 33 ms | 0 to 12% | 164 / 1,843 ms |
| 50 ms | 26 to 43% | 70 / 218 ms |
| 100 ms | 41 to 59% | 100 / 204 ms |
| 50 ms, seven minutes later | 6 to 45% | 79 / 618 ms |
| 50 ms, just before that, each machine at its own phase | 0 to 29% | 103 / 700 ms |

The rows from 33 ms on also had longer forwarding intervals and an event page each second. The common phase
saved at most a fifth of the core, and the same setting varied by more than that as the hosts got busier. No
tick that the machines could carry is short enough for a p99 of 50 ms, so it was not kept. A higher priority for
the replica than for the tunnel, and `SCHED_BATCH`, changed nothing measurable.

That is the roofline of one such core. Within a 50 ms p99 each follower must take about 2,000 groups a second. Their
packets alone cost 35 to 60% of the core, the replica's own threads 35 to 45%, and Raft's packets and syncs
come on top. Two cores give 35 / 108 ms.

## Overload made more packets

With 320 machines a congested follower still handled 3,000 to 6,000 packets a second, although members had slowed
to four groups a second. Groups of 16 ignored congestion. A command that waited 100 ms drew a heartbeat, and every
packet more than 40 ms from the next drew a TCP acknowledgement. Event pages and entries kept their rates. Each now
backs off. Single runs on the same five 1-core machines:

| Step | Ack p50 / p99 | Finality p99 | Rolled |
|---|--:|--:|--:|
| before | 228 / 4,260 ms | 3,847 ms | 2.9% |
| large groups wait under congestion; heartbeats every 200 ms; event pages up to 1 s apart | 194 / 3,473 ms | 5,622 ms | 0.07% |
| also: forwarding and entries slow down with the latency; a lagging follower is preferred to the leader | 121 / 2,261 ms | 790 ms | 0 |
| the same without hedging | 113 / 1,278 ms | 1,068 ms | 0 |

The changes within a row were measured together. The last two runs had different leaders, so they do not show that
hedging costs anything. An integrating controller on the round trip, up to 100 ms, was also tried (114 / 1,556 ms against
92 / 815 on 40 machines) and dropped.
