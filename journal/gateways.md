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

Neither has been measured on separate machines, so the tick is off by default.
