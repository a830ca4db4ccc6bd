# What a replica's processor is spent on

The runs on separate machines used a release build of `8ba3ecc` with the changes below, 320 members on 31 machines, and 1-core gateways.
Each row is one run. Every trade settled in its first batch and the members' checks passed; the audit did not run.

| Five replicas | Gateways | Offered | Batches | Setting | Ack p50 / p99 | Finality p99 | A replica |
|---|--:|--:|--:|---|--:|--:|---|
| 8 cores | 16 | 2,000,000/s | 3 | 4 GiB prefaulted | 46 / 276 ms | 2,309 ms | 1.9 to 2.3 us and 88 to 93 bytes a trade, with provisioning |
| 8 cores | 16 | 1,200,000/s | 3 | 3.6 GB prefaulted | 35 / 108 ms | 570 ms | 4.6 to 5.0 GB |
| 8 cores | 16 | 1,200,000/s | 3 | no prefaulting or headroom | 37 / 99 ms | 1,083 ms | 2.1 to 2.5 GB |
| 1 core | 10 | 40,000/s | 2 | commit notices omitted | 39 / 84 ms | 454 ms | idle: leader 12%, followers 53 to 62% |
| 1 core | 10 | 40,000/s | 2 | commit notices sent | 33 / 62 ms | 275 ms | idle: leader 19%, followers 41 to 61% |

At 2,000,000/s, in percent of a core: preparation and Raft 94 to 132, history 41 to 59, `Admission` 35 to 49, `Settlement` 28 to 51, clients 27 to 48,
the index 27 to 37, netting 15 to 19. History is the busiest single thread, and would saturate at 3.4 to 4.9 million trades/s. The workload's bursts are 3.6 million.

At 40,000/s the leader's threads take 34 to 42% of its core. It receives 6,000 to 8,000 TCP segments a second, and about 40% of the core is spent outside the process.

## Omitting commit notices

While entries are at most 8 ms apart, the next entry can announce a commit in place of an empty append. Three rounds side by side on one busy host, with
`kairn bench --rate 40000 --batches 2 --replicas 3 --replica-cores 8 --gateways 4 --audit never`:

| | CPU seconds of the three replicas | Ack p50, ms |
|---|--:|--:|
| notices sent | 37.4, 35.5, 35.2 | 47, 37, 36 |
| notices omitted | 33.4, 32.9, 32.8 | 51, 42, 43 |
| omitted, and two workers a runtime in place of four (not kept) | 32.6, 30.8, 30.5 | 54, 42, 42 |

The wrong guess was that omitting them would cost 2 ms. It saves 7 to 11% of the processor, and costs 4 to 7 ms. So the notices are sent, and
[the common tick](gateways.md#a-common-tick) reduces the messages instead. A follower delays its reply to a notice until the next entry, so both share a packet.

Not measured by themselves: preparing small entries on the thread of `Admission`, and compressing a trade's SHA-256 blocks directly.

## The budget of one core

At 40,000 trades/s with the tick, ten gateways and 320 members, in percent of a core. The threads are from runs on typical machines; slow ones take a third more.

| Work | Leader | Follower | Gateway | What sets it |
|---|--:|--:|--:|---|
| Raft, preparation and their sockets | 15 | 12 | | 83 entries a second, and 10,000 keyed hashes |
| gateways' links; for a gateway, all its work | 6 | 5 | 16 | 830 bundles a second at the leader. A gateway verifies 1,000 signatures, which is 4%. |
| log and history, with their syncs | 7 | 7 | | 83 syncs a second |
| `Admission`, netting and `Settlement` | 9 | 10 | | 2.4 µs a trade, against 0.55 in large entries |
| outside the process: the kernel's network path and the tunnel | 20 to 30 | 15 to 20 | 30 | The leader sends 24 MB/s, because a group has four trades and 150 bytes of signature and endorsement. |
| idle | 29 to 51 | 32 to 60 | 50 | |

The fixed cost is the tick: at 2,000 trades/s a replica's threads still take 10 to 24% of its core, for the same 83 entries and syncs a second. A leader on a slow
machine has no slack. Its steal time then rises to 12 to 19%, probably because the host charges the emulation of its network device to the same core.

## When to broadcast

Gateways began to broadcast at 8 MiB/s of payload in total, which is 280,000 trades/s. A 1-core leader saturates before that, so it never got the relief.
One run each, on the same machines, with eight gateways:

| Offered | From 8 MiB/s | From 1 MiB/s |
|---|--:|--:|
| an overload | 143,000/s accepted, with the followers 12 to 38% idle | 222,000/s, with all five saturated |
| 40,000/s (two runs each, alternately) | ack p99 70 and 70 ms | 124 and 88 ms |

So broadcasting gains half again under overload, and costs latency at the brief's peak, where each follower would receive ten more packets in a tick. The threshold
is now 3 MiB/s in total, or about 100,000 trades/s.
