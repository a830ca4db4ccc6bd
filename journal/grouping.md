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
itself, keeps a distant leader from counting as congestion. A group of 16 or more trades is worth its
cost and waits 10 ms. The first trade after an idle second goes at once, so a person at a command line
does not wait.

Always waiting, instead of sending the first trade at once, has the same worst-case wait and makes a
third to a half fewer groups for a member with 50 trades a second.

## What is left

The rule finds an equilibrium at a full core, so netting gets little of it (it then ran at low priority; see
`peak.md`). Groups are already near their floor of 16 trades. The rest of the packets are event pages, heartbeats
and Raft, and the tunnel's cost per packet is outside the process. Not tried: sending on a common
clock tick, so that packets arrive in bulk; and letting events share the acknowledgements' packets.
