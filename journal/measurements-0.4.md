# Measurements up to release 0.4.0

These are the figures that later releases are compared with. [docs/performance.md](../docs/performance.md) has the current ones.

Every run had the defaults on (TLS, signatures, fdatasync, certificates, member verification), an open-loop load, and every answer
checked. The workload has 320 members, a dealer on 30% of the trades and 60,000 instruments. A range is the lowest and highest of three
runs, and the code is that of release 0.4.0 (`18ea1ea`), unless the text says otherwise. Ratios compare medians.

## Goals at release 0.4.0

| Goal | Measured | |
|---|---|---|
| [1,000,000 trades/s](#capacity) on five 8-core replicas, finality p99 within 5 s | 1,034,000/s or more; 1.9 to 2.5 s | met |
| at that rate, ack p99 within 50 ms | 86 ms in one run; 116 to 191 ms with 0.3.0 | missed |
| [40,000 trades/s on one core each](#the-peak-on-one-core): ack p99 within 50 ms, finality p99 within 250 ms | 45 ms; 195 to 205 ms | met on a quiet host |
| [a lost leader](#failover) costs 300 ms if killed, 1 s if silent | at most 114 ms; 853 ms | met on a quiet host |
| a lost follower leaves the others' members within the 40,000/s limits | ack p99 42 to 52 ms; finality p99 up to 206 ms | ack missed in two runs of three |
| [ten days](#ten-days) in 2 GiB, with a restart in 10 s, and day ten within 10% of day one | 1,740 MiB; 3.0 s; 6% slower at 800,000/s | met |
| [a dealer's default](#defaults-and-fails): exclusion in 10 ms, later batches final in 1 s, acks unchanged | 6.6 ms, 618 ms and ack p99 44 ms | met on a quiet host |
| [`replay`](#tools) at 2,000,000 trades/s | 2,070,000 to 3,480,000/s | met on a quiet host |
| [320 machines](#many-machines) within the 40,000/s limits | ack p99 2.3 s on one core, 108 ms on two | missed |
| 1,000 machines within the 1,000,000/s limits | 954 machines; ack p99 676 ms, finality p99 1.1 s | ack missed |

## Hardware

- **Host:** a virtual machine with 32 AMD EPYC cores, with or without AVX-512. All processes share its disk. It is *quiet* while its cores
  hardly wait for the hypervisor, and *contended* while they do. *Steal* is that wait, summed over the cores, for one run.
- **VMs:** AMD EPYC virtual machines with 4 GiB a core, 2 to 3 ms apart. Their traffic passes through a
  user-space tunnel on their own cores, at about 85 µs a packet. Their processors differ by up to a factor of
  two and they lose time to other tenants, so identical runs differ.

## Capacity

Five 8-core VMs run the replicas. The dealer's node has an 8-core VM, and the other members share 22 to 30 1-core VMs and
their disks. Commands: `kairn init --hosts ... --rate N --batches N`, then [`kairn load`](../docs/benchmarking.md#many-machines).
`init` sets `min_prefault_bytes` for the rate. The members' checks run, and the full audit does not.

| Offered | Code | Batches | Settled a second | Ack p50 | Ack p99 | Finality p99 |
|---|---|--:|--:|--:|--:|--:|
| 1,050,000/s | 0.4.0, one run | 12 | 1,045,289 | 34 ms | 86 ms | 2.2 s |
| 1,050,000/s | 0.3.0 | 12 | 1,034,343 to 1,046,161 | 35 to 39 ms | 116 to 191 ms | 1.9 to 2.5 s |
| 1,050,000/s, the leader killed; `load verify` passed | 0.3.0, one run | 4 | 1,012,706 | 47 ms | 363 ms | 3.0 s |
| 1,500,000/s | 0.2.0, one run | 3 | 1,117,316 | 64 ms | 1,597 ms | 3.6 s |

In the first row a replica uses 2.9 to 3.9 cores and at most 5.2 GiB. In the last, a few late trades needed one more
batch, which lowers the settled rate of so short a run.

| Limit | Rate that it allows | Share of it in the first row |
|---|--:|--:|
| the processor, with the tunnel: 5 to 5.5 of 8 cores (0.3.0) | about 1,550,000/s | 67% |
| the disk: 148 bytes a trade, at about 230 MB/s | 1,550,000/s | 67% |
| the network between replicas: about 115 MB/s into each | about 3,500,000/s | 30% |

A member collects trades for up to 25 ms, which leaves 25 ms for the rest. The workload's bursts are 1.8 times the mean, and saturate the
processor. Those and the close of a batch make the slowest acknowledgements.

On the host, five replicas and all members share the 32 cores and a tmpfs: `kairn bench --rate 1000000 --batches N --audit never`. The settled rate includes the last
close, so it stays below the offered one. The `baseline` (`8c22387`) ran alternately with the row above it.

| Run | Batches | Steal | Settled a second | Ack p99 | Finality p99 | A replica's CPU | Its memory |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0, on another host | 6 | 1 to 11 s | 987,656 to 993,460 | 49 to 56 ms | 461 to 548 ms | 154 to 182 s | up to 4.2 GiB |
| 0.4.0 | 4 | 1, 41 and 308 s | 988,172, 986,499 and 795,953 | 60, 70 and 348 ms | 583, 654 and 7,100 ms | 99 to 120 s | up to 4.2 GiB |
| `baseline` | 4 | 0 to 4 s | 975,249 to 981,431 | 94 to 109 ms | 978 to 1,082 ms | 87 to 92 s | up to 1.9 GiB |
| ratio | | | 1.01 | 0.72 | 0.63 | about 1.25 | 2.2 |
| `--replicas 3` | 4 | 0 to 11 s | 988,965 to 989,782 | 55 to 65 ms | 397 to 477 ms | 90 to 119 s | up to 4.5 GiB |

The next rows ran three batches each at `de05de9`, which has the same pacing. Each gives two runs with 2 to 60 s of steal, and then one with 259 to 448 s.

| Run | Settled a second | Ack p99 | Finality p99 |
|---|--:|--:|--:|
| `--rate 1500000` | 1,471,302 to 1,473,200; 1,065,673 | 126 to 220 ms; 12.1 s | 1.0 to 1.3 s; 20.7 s |
| `--workload delivery-fails`: 2% of deliveries short | 969,845 to 971,305; 743,662 | 76 to 122 ms; 1.3 s | 1.2 to 1.7 s; 3.1 s |
| `--workload dealer-default --outage-batches 1` | 958,437 to 974,468; 740,814 | 91 to 108 ms; 578 ms | 3.4 s; 6.5 s |

## The peak on one core

`kairn bench --replica-cores 1 --rate 40000 --batches 6 --audit never`, with all five replicas and all members on a quiet host, alternately with `baseline`.

| Code | Ack p99 | Finality p99 | A replica's CPU | Its memory |
|---|--:|--:|--:|--:|
| 0.4.0 | 45 ms in each run | 195 to 205 ms | 32 to 36 s | up to 767 MiB |
| `baseline` | 90 to 92 ms | 623 to 942 ms | 45 to 52 s | up to 804 MiB |
| ratio | 0.50 | 0.31 | about 0.7 | 0.97 |

The peak takes about 57% of the core, mostly for small groups, and a close takes the rest. There is little margin: on a contended host, six runs of 0.3.0 had ack p99 60 to 111 ms and
finality p99 275 to 459 ms.

Groups grow with the rate, so one core holds more. `--rate max --first-rate 80000 --batches 2` found 80,000, 65,000 and 45,000/s within an ack p99 of 50 ms, with finality p99 169 to 282 ms (at `de05de9`;
the last with 34 s of steal). `--rate 100000 --batches 2` settles every trade, with ack p99 57 to 77 ms and finality p99 364 to 383 ms.

## Failover

`kairn bench --replica-cores 1 --faults KINDS --audit never`, with 4 to 12 batches and up to 27 s of steal. The row with one killed follower has seeds 5, 7 and 10. The others have seeds 0, 2 and 4, and
ran at `de05de9`. Each figure covers the time from the fault to its repair. "The others" are the members whose replica was not struck. Finality is given for the runs in which a batch closed in that time.

| Fault | Longest time without any acknowledgement | Longest for one member | The others' ack p99 | Their finality p99 |
|---|--:|--:|--:|--:|
| `kill-leader` | 20 to 32 ms | 73 to 114 ms | 45 to 62 ms | 142 to 234 ms |
| `pause` | 574 to 601 ms | 664 to 726 ms | 612 to 625 ms | |
| `partition` | 571 to 627 ms | 643 to 853 ms | 572 to 682 ms | 192 to 1,044 ms |
| `slow-disk`: the leader hands over | 13 to 46 ms | 96 to 206 ms | 55 to 111 ms | 149 to 152 ms |
| `kill`, one follower | 10 to 18 ms | 72 to 84 ms | 42 to 52 ms | 127 to 206 ms |
| `kill`, two followers | 22 to 26 ms | 218 to 270 ms | 99 to 121 ms | 243 to 337 ms |
| `slow-follower` | 13 to 16 ms | 99 to 104 ms | 45 to 48 ms | 263 to 830 ms |
| `empty-disk`: a replica rejoins from a snapshot | 25 to 29 ms | 88 to 117 ms | 52 to 75 ms | 159 to 271 ms |
| `history-reads` | 19 to 24 ms | 87 to 110 ms | 50 to 51 ms | 196 to 230 ms |

The `empty-disk` runs have 12 batches, with snapshots and log purges. Over their whole length, ack p99 was 47 to 51 ms. In a run with about 390 s of steal, one member waited 276 ms
after `kill-leader`, and 1,177 ms after `partition`. `baseline` does not measure these gaps.

Every kind of fault also passes its checks under load at 1,000,000/s, on the host and a tmpfs: `kairn bench --rate 1000000 --batches 12 --batch-interval-ms 5000 --faults KINDS --audit never`, in seven runs with one
to five kinds each. The longest wait of a member was 108 ms for `kill-leader`, 738 ms for `pause` or `partition`, and 3.0 s for `restart-all`.

## Defaults and fails

`kairn bench --replica-cores 1 --workload dealer-default --batches 70 --outage-batches 60`. Each run settled all 28,000,000 trades, and passed the members' checks. The two of
0.4.0 ran side by side, and also passed the full audit.

| Measure | 0.4.0, two runs | 0.3.0, quiet | 0.3.0, contended (one run) |
|---|--:|--:|--:|
| exclusion: median, and slowest | 1.1 to 1.2 ms, and 4.7 to 6.6 ms | 1.0 to 1.1 ms (two runs), and 5.9 to 8.2 ms | 1.2 ms, and 15.5 ms |
| finality of the first batch of the default, with its 2 s timeout | 2,187 to 2,195 ms | 2,210 to 2,326 ms | 2,254 ms |
| finality of the next 59 batches: median, and slowest | 358 to 374 ms, and 601 to 618 ms | 407 to 420 ms, and 655 to 987 ms | 411 ms, and 871 ms |
| ack p99 | 44 ms | 49 ms | 122 ms |
| a replica's peak memory, with a backlog of 7.2 to 7.3 million trades | 1,599 to 1,629 MiB | 1,592 to 1,650 MiB | 1,556 MiB |
| batches to drain it, beside new trades | 9 | 9 | 9 |

Finality is slowest just before the backlog exceeds `max_retry_trades`, when all of it is [retried](../docs/earlier-releases.md#earlier-rules). The exclusion times are
wall time on a shared core, and cover the rounds. Building the legs comes before them, and is linear in the trades.

With `--workload delivery-fails --batches 4`, with 0.3.0 on the contended host, 99.07 to 99.10% of trades settle in their first batch. Ack p99 is 67 to 83 ms, and
finality p99 595 to 754 ms. [Settlement rules](../docs/settlement.md#how-much-settles) compares the settled share with its upper bound.

## Ten days

`kairn bench-history`: 255 million trades on one replica, at up to 800,000/s. Three runs side by side on the host. `baseline` has no such command.

| Measure | Result |
|---|--:|
| peak resident memory | 1,735 to 1,740 MiB |
| restart to serving | 1.6 to 3.0 s |
| wall time of day 1, and of day 10 | 31.6 s, and 33.3 to 33.6 s |
| CPU time a trade, day 10 against day 1 | 13% more |
| ack p99 of new trades beside 127,000 old duplicates a second, with a warm and a cold page cache | 22 to 30 ms, and 54 to 67 ms |

With `--max-rate 10000000`, days 1 and 10 took 9.8 and 15.5 s in one run, and 11.8 and 16.8 s in another, with at most 7% more CPU time a trade. The disk is the likely cause: on a tmpfs they
took 9.8 and 9.7 s, and 19.1 and 10.4 s.

## Many machines

One member per VM, with its own disk and one core; up to five had two. In the rows above 40,000/s the dealer has eight cores. Each row is one run,
in which every trade settled, with release 0.2.0 or just before it. "Verified" says that `kairn load verify` also passed on the members' records.

| Members | Replicas' cores | Offered | Batches | Ack p50 / p99 | Finality p99 | A replica's CPU and memory | Commit | Verified |
|--:|--:|--:|--:|--:|--:|--:|---|---|
| 320 | 1 | 40,000/s | 4 | 121 / 2,261 ms | 790 ms | 19 to 25 s, 758 MiB | just before `cda73d2` | |
| 320 | 1, under faults | 40,000/s | 14 | 154 / 1,491 ms | 12.0 s | up to 58 s, 1,138 MiB | `cda73d2` | yes |
| 320 | 2 | 40,000/s | 6 | 35 / 108 ms | 441 ms | 45 to 56 s, 772 MiB | `422efee` | yes |
| 320 | 8 | 1,050,000/s | 12 | 36 / 91 ms | 2.3 s | 384 to 461 s, 5.3 GiB | `cda73d2` | |
| 949 | 8 | 1,050,000/s | 3 | 70 / 676 ms | 1.1 s | 120 to 144 s, 4.0 GiB | `cda73d2` | yes |

In the first row, two machines each had two members. The fourth row settled 1,045,391 trades a second. The last
settled 777,167 by the report's measure, because its last trades fell into a fourth batch. No run of that size with a
leader kill has a complete check; [capacity.md](capacity.md) has the partial figures.

One core cannot meet the limits on these VMs: the members' packets alone take 35 to 60% of it. The faults were the dealer's
default, a leader's crash at `Freeze` with settlement delayed until three batches were in flight, a partition of two replicas,
power loss on two, a restart of a tenth of the members, and an emptied disk just after the load. They caused one election, and the
slowest acknowledgement took 3.7 s.

Other layouts at 40,000/s, with release 0.3.0, 4-core replicas, an MTU of 1,500 and the members on one 8-core VM. Each is one run of three
batches, or seven for the sites, and passed `kairn load verify`. A replica used at most 752 MiB.

| Layout | Ack p50 / p99 | Finality p99 | A replica's CPU |
|---|--:|--:|--:|
| three replicas | 32 / 62 ms | 255 ms | 37 to 49 s |
| five | 27 / 53 ms | 204 ms | 24 to 43 s |
| seven | 29 / 60 ms | 207 ms | 34 to 44 s |
| five in three sites 10, 20 and 30 ms apart, with the leader's site of two cut off for 20 s of the load; one election | 78 / 442 ms | 323 ms | 50 to 78 s |

## Tools

Whole commands on eight cores of a quiet host, in million trades a second. `replay` ran alternately with `baseline`.

| Command | Input | 0.4.0 | `baseline` | Ratio | Share of the roofline |
|---|---|--:|--:|--:|--:|
| `kairn replay` | `examples/generate_scenario.py --batches 6`: 2.4 million trades | 2.07 to 2.31 | 1.39 to 1.57 | 1.47 | 55% |
| | the same with `--rate 200000`: 12 million | 3.11 to 3.48 | 1.81 to 1.98 | 1.75 | 85% |
| `kairn audit --directory` | 2.4 million trades, submitted at 40,000/s | 0.94 to 1.13 | | | 37 to 66% |
| | 40 million, submitted at 1,000,000/s | 3.06 to 3.84 | | | 71% |

The roofline is the eight cores at the CPU time of a trade: 2 µs for `replay`, and 2.9 to 5.1 µs and 1.7 µs for the audit, whose cost is mostly signatures. On another host, where
the times of every release varied as much, `replay` gave 0.96 to 1.89 and 1.56 to 2.50.

Submission through a member node: `time_interfaces.py --submit-runs 1` on twelve cores of the host, alternately with `baseline`. The last pair of runs had about 400 s of steal, and gave most of the highest times.

| Interface | 10 trades | 1,000,000 trades | `baseline`, 1,000,000 trades | Ratio |
|---|--:|--:|--:|--:|
| `kairn submit` | 13 to 70 ms | 1.8 to 4.7 s | 3.0 to 4.4 s | 0.90 |
| HTTP | 13 to 31 ms | 1.8 to 3.9 s | 2.2 to 3.4 s | 1.16 |
| Python | 7 to 21 ms | 3.0 to 7.1 s | 3.5 to 8.3 s | 1.38 |

Those ratios are within the noise. In the one pair without steal, they were 0.61, 0.82 and 0.87.

## Peers

[benchmarks/](../benchmarks/README.md) has the drivers, and says where the work differs. The three systems ran the same 1,000,000 trades (`generate_scenario.py --batches 5 --rate 20000`), in turn, on
the host and a tmpfs. TigerBeetle was a release build from source. Runs this short favour it, because its database stays small.

| System | Setting | Trades a second | Ack p99 | Kairn's ratio |
|---|---|--:|--:|--:|
| Kairn | five replicas; `simulate --speed 100` | 1,196,862 to 1,488,162 | 68 to 145 ms | |
| TigerBeetle 0.18.2 | five replicas, `--cache-grid=4GiB`, eight sessions, time-ordered ids | 125,495 to 131,919 | 344 to 374 ms | 10 |
| | random ids, like Kairn's | 49,365 to 55,977 | 826 to 1,052 ms | 24 |
| PostgreSQL 18.6 | unreplicated, 8 GB of buffers; netting and applying 200,000 trades took 2.4 to 3.5 s | 45,282 to 51,717 | | 26 |

On the VMs, the ratio uses the first row of [Capacity](#capacity), which ran on other machines of the same kind.

| System | Setting | Trades a second | Kairn's ratio |
|---|---|--:|--:|
| TigerBeetle 0.18.2 | five 8-core VMs, 1,000,000 trades, time-ordered ids, eight sessions (one run) | 145,412 | 7 |
| | the same with random ids and four sessions (one run) | 71,192 | 15 |
| PostgreSQL 18.6 | one 8-core VM, unreplicated, 2,000,000 trades | 37,138 to 39,479 | 27 |

Paced at 40,000 trades/s there, TigerBeetle's ack p99 was 150 ms. On five other VMs two runs gave only 24,366 and 27,252 trades/s, probably because of
their disks; the ratio does not use them.
