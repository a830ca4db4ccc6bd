# Gateways

## Problem

With 320 members on separate machines and five 1-core replicas, release 0.4.0 had an ack p99 of 483 to 881 ms at 40,000 trades/s. The replicas did all the work
that grows with members: packets, TLS, signatures and streams. The limits are 50 ms for acknowledgements and 250 ms for finality, with every replica 25% idle.

## Options

| Question | Choice | Rejected |
|---|---|---|
| The members' protocol | The replicas' own `Submit` and `Subscribe`, with three optional fields. One client and one intake serve both. | A second protocol on plain framed TLS; not built. A gateway's whole process took 11 to 19% of its core, and the machine's network path about twice that. |
| Where a reply goes | The log names the gateway, so any follower can answer, and a member moves without any replica knowing. | A session for each member at a follower. It would race with the command, which goes to the leader. |
| Who answers | One follower for each gateway. | The leader, which has the least time. Two followers at once would hide a slow one for twice the packets; not built. |
| Signatures | See [signatures.md](signatures.md). | |

## First measurements

Five 1-core replicas, 1-core gateways, the dealer on a 1-core machine and 319 members on 40 more. One run each of three batches, built without LTO, on two sets of machines (X and Y).
The members' checks and the replicas' digests passed; the audit did not run. Every trade settled in its first batch. Single machines lost up to 38% of their time to the hypervisor.

| Trades/s | Set, gateways | Group, bundle, entry interval (ms) | Ack p50 / p99 (ms) | Finality p99 (ms) | Idle: leader; followers |
|--:|---|---|--:|--:|---|
| 40,000 | X, 8 | 15, 8, 4 | 161 / 414 | 1,810 | 0%; 58 to 72% |
| 40,000 | Y, 4 | 15, 4, 4 | 61 / 196 | 488 | 17%; 40 to 52% |
| 40,000 | X, 8 * | 15, 8, 4 | 58 / 195 | 998 | 5%; 0 to 57% |
| 40,000 | X, 8 * | 20, 10, 7 | 55 / 274 | 1,232 | 3%; 13 to 63% |
| 40,000 | Y, 12 * | 15, 12, 7 | 41 / 216 | 541 | 18%; 13 to 46% |
| 100,000 | Y, 8 | 15, 8, 4 | 60 / 373 | 1,144 | 0%; 19 to 38% |
| 100,000 | Y, 12 * | 20, 20, 9 | 67 / 569 | 1,705 | 4%; 0 to 44% |

The rows with * have stored format 2, and omit commit notices between entries that are at most 8 ms apart.

**Every run misses all three limits.** The leader is the cause. At 40,000/s it admits and nets in 12 to 16% of its core, and its whole process takes about 40%.
The rest went to the machines' network tunnel and the hypervisor, for 5,000 to 7,000 received TCP segments a second. Freezing a batch took 13 to 31 ms on a follower, and the last batch, which has no load
beside it, was final in 185 to 404 ms. So finality waits for a core, on the leader or the slowest follower, and not for netting.

| Gateways at 40,000/s | A gateway's idle time |
|--:|--:|
| 4 | 9 and 14% (two were sampled) |
| 8 | 41 to 56% |
| 12 | 55 to 76% |

The wrong guess was that 1,000 bundles a second leave a leader half idle, as in the model. Longer intervals at single hops barely helped, and add up in the latency.

## A common tick

`tuning.tick_interval_ms` gives groups, bundles and entries one period. The leader tells the gateways its phase, and they tell the members, each with a lead of 5 or 6 ms. A trade then waits for one
interval instead of three. At 15 ms the replicas exchange 67 entries a second instead of about 200, and bundles arrive in bursts. Unlike the tick of [grouping.md](grouping.md#a-common-tick), it needs no common clock.

Gateways also leave a follower that takes over twice as long as the best to apply an entry.

All rows below have five 1-core replicas, 8 to 12 1-core gateways and 41 member machines, at 40,000 trades/s for three or four batches. Builds without LTO
saturate the leader (ack p99 135 to 3,359 ms), so these use the release profile.

| Design | Runs | Ack p50 / p99 (ms) | Finality p99 (ms) | The leader's idle time |
|---|--:|--:|--:|--:|
| no tick, commit notices omitted | 1 | 38 / 97 | | |
| no tick, notices sent | several | 35 to 47 / 91 to 120 | | 4 to 14% |
| tick of 10 ms | 1 | 31 / 91 | 242 | |
| **tick of 12 ms** | several | 31 to 34 / 94 to 120 | 270 to 556 | 12 to 38% |
| tick of 15 ms | 1 | 37 / 93 | | |
| tick of 20 ms | 1 | 50 / 103 | | |

The tick gains 4 to 13 ms at the median and a fifth of the leader's core, and nothing at the 99th percentile. It replaced the bundle interval that the leader
used to divide among the gateways. Broadcasting every bundle to the followers at this rate only moved load to them.

## Where the time goes

A temporary trace stamped one group in 16 at each hop. Medians in ms, with the tick of 12 ms:

| waiting for the group | to the gateway | for the bundle | to the leader | for the entry | commit | apply | to the gateway | to the member |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 | 1.6 | 3.7 | 1.4 | 2.4 | 6 | 1.1 | 1.8 | 2 |

At a close the batch is frozen after 20 to 55 ms, `CloseFunding` is proposed after 90 to 130 ms, and `Settle` after 160 to 230 ms. The last batch, which has no
load beside it, is final in 115 to 180 ms.

The tail has three causes.

- **The machines' network tunnel stalls every 2 s, for longer in a larger cluster.** The p99 of each second alternated between about 60 and 150 ms. In the slow
  seconds a real-time process on every replica and gateway woke up to 30 ms late, at the same moment. UDP pings between idle machines, without Kairn, were slow
  with the same period. Their p99 was 3 to 4 ms among 56 machines, and 6.5 ms among 154. The same 56 roles gave an ack p99 of 76 ms alone, and 99 to 171 ms
  beside 98 other machines. All rows of the table above ran in such larger clusters. The wrong guess was a timer of the product.
- **The hypervisor.** With the leader's steal time at 0 to 2%, ack p99 was 65 to 83 ms. At 4 to 15% it was 108 to 193 ms. A lost tick then costs a whole period.
- **The close.** It shares each replica's one core with acknowledgements for 2% of the time, and that second's p99 is 80 to 110 ms.

Without any of these, the p99 of a second is 44 to 60 ms. So a quiet cluster would be at the limit, and not safely within it.

## Tried on the tail

One run each on the same 56 machines unless stated. The leader's steal time varied from 0 to 8% between them, which hides small effects.

| Change | Ack p50 / p99 (ms) | Verdict |
|---|--:|---|
| none (two runs) | 29 / 76, 29 / 83 | |
| eight unanswered partial groups in place of three (two runs, alternately with those) | 29 / 65, 27 / 65 | Not kept; see below. |
| the same, and members tick 2 ms earlier | 37 / 108 | |
| the same with a tick of 9 ms | 33 / 116 | |
| the same with a tick of 15 ms and longer lead times | 36 / 142 | |

Eight partial groups gain 11 to 18 ms while the leader has time. But the limit of three is the congestion control of groups: slower answers make them larger.
With eight, a saturated 1-core leader accepted 160,000 trades/s or fewer, against 236,000 with three on other machines. The change is
`experiments/eight-partial-groups.patch`.
