# Measurements of releases 0.5.0 and 0.6.0

These runs are of release 0.5.0, unless a section says otherwise. [docs/performance.md](../docs/performance.md) has the method, the hardware and the current figures.

## A. Latency on 1-core machines

**Target:** 40,000 trades/s with five replicas and up to 12 gateways, each on a 1-core machine. Ack p99 is at most 50 ms, finality p99 is at most
250 ms, and every replica is at least 25% idle. The same limits then hold at 100,000 trades/s.

```sh
kairn init --hosts hosts --gateways 10 --members 320 --instruments 60000 --rate 40000 --batches 12
```

| Members on | Runs | Offered | Ack p50 | Ack p99 | Finality p99 | The busiest replica's idle time |
|---|--:|--:|--:|--:|--:|--:|
| 320 machines | 3 of 12 batches | 40,000/s | 35 to 63 ms | 115, 167, 179 ms | 741 to 812 ms | 8 to 11% |
| 41 machines | 2 of 3 batches | 40,000/s | 29 ms | 76, 83 ms | 273, 425 ms | 27 to 28% |
| 3 machines | 1 of 3 batches | 100,000/s | 71 ms | 187 ms | 1,412 ms | 2% |
| 3 machines | 1 of 3 batches | 10,000/s | 27 ms | 49 ms | 251 ms | 45% |
| 3 machines | 1 of 3 batches | 2,000/s | 26 ms | 42 ms | 227 ms | 37% |

**Missed.** The limits hold up to about 10,000 trades/s. Every trade settled in its first batch, and the first run also passed `load verify` and the audit.
The causes are the leader's network traffic, the machines' stalls and the close of a batch; [the journal](gateways.md#where-the-time-goes) traces them.
In the two slower runs with 320 machines, the leader lost 12 and 18% of its time to the hypervisor. Release 0.4.0 had 881 ms and 1,112 ms in that layout.

The next tables have one run of two or three batches in each row, with the members on three machines.

| Members at 40,000/s, with 10 gateways | The replicas' processes, in % of a core | The leader's idle time | Ack p99 | Finality p99 |
|--:|--:|--:|--:|--:|
| 320 | 38 to 46 | 43% | 90 ms | 0.5 s |
| 1,000 | 30 to 50 | 1% | 377 ms | 1.5 s |
| 2,048 | 36 to 57 | 0% | 10 s, at 33,000/s accepted | 4.0 s |

More members send more and smaller groups, and the leader sends each to four followers. That time is spent outside its process.

| 1-core gateways | 2 | 4 | 10 |
|---|--:|--:|--:|
| Accepted a second, of 300,000 offered | 179,000 | 133,000 | 198,000 |

The 1-core replicas are saturated in each, so more gateways add no capacity. The differences come from the leader's machine.

## B. Capacity

**Target:** five 8-core replicas, with up to 32 gateway cores, settle 2,000,000 trades/s for at least 12 batches. Ack p99 is at most 50 ms, and finality
p99 is at most 5 s. Each replica spends at most 1.5 µs of processor time, and writes at most 75 bytes, per trade.

```sh
kairn init --hosts hosts --gateways 8 --members 320 --instruments 60000 --rate 2000000 --batches 12
```

Eight gateways had four cores each, and the members had seven 8-core machines. All 240 million trades of each run settled in their first batch.

| Run of 12 batches | Settled a second | Ack p50 / p99 | Finality p99 | Per trade and replica | Per trade, all gateways |
|---|--:|--:|--:|--:|--:|
| 1 | 1,988,586 | 38 / 481 ms | 1.3 s | 1.56 to 1.88 µs; 84 to 95 bytes | 1.9 µs |
| 2 | 1,988,730 | 39 / 1,999 ms | 3.5 s | 1.60 to 1.93 µs; 86 to 95 bytes | 1.9 µs |
| 3 | 1,986,955 | 48 / 4,227 ms | 5.6 s | 1.76 to 2.04 µs; 85 to 91 bytes | |
| with `min_prefault_bytes` of 4 GiB, on other machines | 1,988,226 | 48 / 537 ms | 1.2 s | 1.44 to 1.92 µs; 85 to 94 bytes | 2.2 µs |

**The network keeps up with the rate. Ack p99 and both budgets are missed**, and finality in one run. The settled rate counts the time until the last batch is final, so it stays
just below the offered one. The first one or two batches set the p99, while the processes touch new memory; the members' windows probably add to it. After them, the p99 of a median second was 72 to 101 ms in the first three runs.

The next rows have one run of two to five batches each, so the slow first batch weighs more. Rows with \* have `min_prefault_bytes` and ran on the other machines.

| Case | Offered | Accepted a second | Ack p50 / p99 | Finality p99 |
|---|--:|--:|--:|--:|
| a lower rate | 500,000/s | all | 36 / 69 ms | 0.7 s |
| a lower rate | 1,000,000/s | all | 36 / 532 ms | 1.1 s |
| release 0.4.0, without gateways: 2.6 to 3.3 µs and 165 bytes a trade | 1,000,000/s | all | 34 / 328 ms | 0.6 s |
| release 0.4.0: 2.5 to 2.8 µs and 156 bytes | 1,400,000/s | all | 43 / 377 ms | 1.8 s |
| 2% of deliveries are short | 2,000,000/s | 1,752,762 | 0.6 / 14 s | 6.3 s |
| the dealer does not fund | 2,000,000/s | 1,696,160 | 0.3 / 22 s | 9.4 s |
| 52-character random ids: 131 to 142 bytes a trade | 2,000,000/s | 1,663,110 | 0.3 / 25 s | 3.9 s |
| both parties submit \* | 500,000/s | all | 42 / 369 ms | 0.5 s |
| both parties submit \* | 1,000,000/s | 796,634 | 0.2 / 15 s | 3.9 s |
| the leader and a gateway are killed, and a follower is silent \* | 2,000,000/s | all | 49 / 2,007 ms | 1.1 s |

Every trade settled in each of these runs. With both parties submitting 2,000,000/s, the rate fell to about 250,000/s, and the run was stopped after 100 s.
In those runs a busy member's matches counted against its share. They also waited behind its own new trades. [Both causes are fixed](bugs/K4-matched-overload-collapses.md), but those runs were not repeated.

## C. Ten days of history

**Target:** after ten days of 25 million trades, a replica uses at most 2 GiB and serves within 10 s of a restart. Day ten takes at most 10% longer than
day one. The dealer's node answers funding calls again within 10 s of losing its disk.

```sh
kairn bench-history
```

[The command](../docs/benchmarking.md#ten-days) plays the ten days on one replica in compressed time, at up to 800,000 trades/s. Both runs shared one host with other work.

| Measure | Run 1 | Run 2 |
|---|--:|--:|
| Peak resident memory: during the ten days, and after a restart | 1,723; 1,798 MiB | 1,746; 1,846 MiB |
| From a SIGKILL and restart to serving, with a warm or a cold page cache | 2.5 to 3.4 s | 3.0 to 3.4 s |
| Duration of day one, and of day ten | 37.1; 31.6 s | 31.7; 36.5 s |
| Processor time a trade on day one, and on day ten | 2.8; 3.4 µs | 3.9; 2.9 µs |

**Met** for memory and restarts. **Day ten missed in run 2**, by taking 15% longer. The other work is the likely cause, since run 1 differs as much the other way. The rate
limit alone makes a day last 31.5 s. The dealer's recovery is [timed separately](#a-dealers-day), and not with ten days of history.

## D. A machine fails

**Target:** in the layout of A, the loss of a gateway or a follower leaves the other members within A's limits. After the loss of any machine, including
the leader, no member waits over 200 ms if the process was killed, or over 1 s if it stopped answering.

Three runs in A's layout with 320 member machines, each with all six faults, about 10 s apart. Each fault lasts 3 s. A member's *wait* is the longest time in which
its trades got no answer.

| Fault | The longest wait of any member, in each run | Ack p99 of all members during the fault |
|---|--:|--:|
| a gateway is killed | 122, 128, 200 ms | 127 to 174 ms |
| a follower is killed | 111, 128, 153 ms | 102 to 159 ms |
| the leader is killed | 193, **242**, **1,657** ms | 147 to 1,866 ms |
| a gateway is silent | 131, 141, 225 ms | 122 to 220 ms |
| a follower is silent | 98, 123, 161 ms | 80 to 182 ms |
| the leader is silent | 643, 666, 709 ms | 599 to 695 ms |

**The waits are met, except for a killed leader.** In the worst run, the new leader had restarted 9 s earlier, and was still applying its log.
**A's limits are missed** during these faults, as they are without them. Every trade settled in its first batch.

These faults ran once in the same layout, and each run passed `kairn load verify`:

| Fault | Result |
|---|---|
| Every gateway is killed for 3 s | The longest wait was 1.9 s. |
| Two replicas are cut off from the others for 12 s | Ack p99 was 387 ms in the worst second. |
| Every replica loses power | Acknowledgements took up to 31 s. No trade was lost or rolled. |
| The leader crashes at `Freeze`, with three batches in flight and the mixed workload | The longest wait was 4.2 s. |

`kairn bench --replica-cores 1 --gateways 4 --faults all` injects such faults on one host.

## E. A default

**Target:** in the layout of A, the dealer stops funding for 60 batches. Exclusion takes at most 10 ms. Finality is at most the funding timeout plus 500 ms for
the first of those batches, and at most 500 ms for the others. Ack p99 does not change. The backlog settles within two batches of the dealer's return, and each of
those is final within 5 s.

```sh
kairn bench --replicas 3 --replica-cores 1 --workload dealer-default --batches 22 --outage-batches 20
```

| Three runs, [as in H](#h-overload) | 0.5.0; 20 batches without the dealer | 0.4.0; 12 batches |
|---|--:|--:|
| Longest exclusion | 6.6 to 7.7 ms | 4.1 to 19.5 ms |
| Finality of the first batch, for the slowest member | 2.50 to 2.61 s | 2.25 to 2.44 s |
| Finality of the later ones | 0.86 to 1.63 s | 0.42 to 1.04 s |
| Ack p99 (without a default) | 141 to 185 ms (85 to 150) | 173 to 358 ms (51 to 113) |
| Batches until the backlog has settled | 1 or 2, each final within 1.1 s | 3 |

**Finality and ack p99 are missed**, and the later batches are slower than in 0.4.0. Most of the time is the replicas' `CloseFunding`, which shares
their one core with intake. These runs precede [changes to that step](backlog.md#a-shorter-close). In one run of 60 batches, on a busy host, all 7.2 million waiting trades
settled in the first batch after the dealer's return. That batch took 15 s, and many members then missed the next call: all 320 shared three cores.

On separate machines, in one run of 60 batches, the leader was 3% idle. Exclusion took up to 13 ms, the median finality was 2.3 s, and ack p99 was 684 ms.
The 7.6 million waiting trades settled in one batch, which was final after 9.8 s. Of the limits, only the number of batches was met.

## F. Settled share

**Target:** when members lack cover, the share of value that settles is no lower than with release 0.4.0 on the same seeds.

```sh
cargo run --release -p kairn-netting --example evaluate -- share
```

**Met.** In all eight cases, the column `rules_4_value` equals 0.4.0's `least_damage_value`. With `--seeds 101,102,103` it equals that of the earlier rules too.
[Settlement rules](../docs/settlement.md#how-much-settles) has the figures and their upper bounds.

## G. 1,000 machines

**Target:** a network of 1,000 machines, with replicas as in B, settles 1,000,000 trades/s within B's latency limits. It passes `kairn load verify` after the
leader, a gateway and some members have been lost.

```sh
kairn init --hosts hosts --gateways 32 --members 957 --instruments 60000 --rate 1000000 --batches 6
```

Each member and gateway had a 1-core machine, and the dealer had eight cores. With the five replicas, a run used 994 machines of a cluster of 1,000. Each row is one run.

| Run | Accepted a second | Settled in their first batch | Ack p50 / p99 | Finality p99 |
|---|--:|--:|--:|--:|
| 6 batches | 999,997 | all 60,000,000 | 73 / 285 ms | 2.5 s |
| 4 batches, in which a gateway, the leader and 96 members are lost | 964,535 | 36,785,863 of 38,581,486 | 79 / 3,310 ms | 5.2 s |

**The rate and the check are met, and ack p99 is missed.** The gateways were only 9 to 37% idle, and a replica spent about 3 µs on a trade, because groups are smaller than in B.
Some trades of the first run fell in a seventh batch, so its `settled_per_second` is 853,009.

The second run passed `kairn load verify`, which took 104 s. Its pending trades all have a lost party. The longest wait after the leader's loss was 327 ms, and the slow
acknowledgements came with the first batch that excluded the lost members. [What a loss leaves unchecked](../docs/benchmarking.md#lost-machines) was not checked.

With the mixed workload, the same run did not finish in four minutes, and has no check. Its first batch excluded 559 members, and readmission took 21 s on 10 million trades.
The released code [takes 1 to 4 s](readmission.md#members-without-cover) for such a batch, but that run was not repeated.
[The journal](ten-million.md) works out the limits beyond this size.

### Three sites

```sh
benchmarks/three_sites.py target/release/kairn    # and again with --lose-site
```

These sites are **emulated on one host**, with data on a tmpfs, no limit on a node's cores, and other work beside them. This release has not run across sites on separate machines.
The sites hold 2, 2 and 1 replicas and two gateways each, with round trips of 10, 20 and 30 ms between them. Each of the 320 members has a round trip of 15 ms to one site, and
loses 1% of its packets each way. The MTU is 1,500. Each row has three runs of four batches at 40,000 trades/s.

| Case | Ack p50 | Ack p99 | Longest ack | Finality p99 |
|---|--:|--:|--:|--:|
| no fault | 78 to 81 ms | 162, 170, 178 ms | 0.45 s | 0.65 to 1.11 s |
| the leader's site is cut off for 10 s | 99 to 107 ms | 455, 647, 700 ms | 1.41 s | 1.27 to 1.80 s |

Every trade settled in its first batch, and every run passed the audit and `kairn load verify`. Before any fault, members sent 89 to 96% of their bytes to the nearest site.
Without a fault, the leader was at the middle site, where the round trips allow an acknowledgement in 25 to 45 ms, depending on the member's site. The median is about 45 ms above that.
That time was not traced. It includes the waits that collect trades at the member, the gateway and the leader.

## H. Overload

**Target:** at twice and at four times its capacity, for 12 batches, a network settles at least 90% of its capacity. No funded trade rolls, and finality p99 is at
most 5 s. Members that offer less than an equal share keep an ack p99 of at most 250 ms. A 1-core replica stays within 3 GiB. The same holds for A's load after an
outage of 180 s.

```sh
benchmarks/overload.py target/release/kairn    # also E and I; benchmarks/overload.csv has its output
```

The script ran three times with each release in turn, on one host. Each case has three replicas. A 1-core case has five further cores for all 320 members, and
up to four such cases share the disk, which raises the latencies. The capacity is [the limit of a batch](../docs/deployment.md): 300,000 trades/s on one core, and 3,100,000 on eight.

![Settled rate and latencies against the offered rate, on 1-core replicas](../docs/images/overload.svg)

| Cores | Offered, for batches | Settled a second | Finality p99 | Light members' ack p50; p99 | A replica's memory | 0.4.0 settled a second |
|--:|---|--:|--:|--:|--:|--:|
| 1 | 300,000/s, 4 | 296,000 | 2.5 to 3.6 s | 80 to 98 ms; 0.32 to 0.44 s | 1.3 GiB | 84,000 to 296,000 |
| 1 | 600,000/s, 12 | 276,000 | 2.0 to 3.3 s | 82 to 131 ms; 3.8 to 5.2 s | 1.5 GiB | 15,000 to 173,000 |
| 1 | 1,200,000/s, 3 | 276,000 | 1.0 to 1.4 s | 0.8 to 1.0 s; 2.5 to 3.5 s | 1.4 GiB | 24,000 to 121,000 |
| 1, with 4 gateways | 600,000/s, 2 | 239,000 to 296,000 | 1.1 to 1.6 s | 56 to 70 ms; 3.2 to 3.5 s | 1.1 GiB | |
| 8 | 6,000,000/s, 1 | 2,890,000 | 1.3 to 1.4 s | 87 to 96 ms; 0.25 to 0.45 s | 3.9 GiB | 149,000 to 197,000 |

Each run continues until the outboxes are empty, which took 13 batches at 1,200,000/s. The rate counts the last batch in full, so it is too low in a short run.
No trade rolled, and no member was excluded. Release 0.4.0 excluded 283 to 320 members in every run above capacity, and was stopped after 75 s.
After an outage of 180 s at 40,000/s, all trades settled within four batches and no member was excluded.

The overload lasts 12 batches only in the second and third rows. The plot and both tables precede [a correction of the leader's queue](flow-control.md#the-light-members-acknowledgements),
so they overstate the light members' latency. With it, three runs of `kairn bench --replicas 3 --replica-cores 1 --rate 600000 --batches 3`, alone on a tmpfs, gave them an
ack p99 of 210, 224 and **287** ms. One run therefore **missed**. The remaining slow acknowledgements come at the closes.

If the replicas and gateways get [a small part of their cores](flow-control.md#starved-machines), a replica takes up to 3.6 GiB, and a few members can still miss a call.

| Separate 1-core machines, one run | Capacity | Settled a second | Rolled | Finality p99 | Light members' ack p99 | A replica's memory |
|---|--:|--:|--:|--:|--:|--:|
| 450,000/s for 12 batches | 143,000 to 203,000/s | 168,000 | 0 | **7.2 s** | **25 s** | 1.5 GiB |

After an outage of 125 s at 40,000/s on separate machines, all 5,600,000 trades settled in their first batch. The batches that followed the outage were final within 5.3 s.

## I. A large backlog

**Target:** while 10 million unpayable trades wait beside A's load, the other trades settle in the same batches as without them, and finality p99 grows by at most
100 ms. On an idle network, the waiting trades add at most 100 MiB a day to any node's disk. Their counterparty's node stays within 1 GiB at the default quotas.

```sh
kairn bench --replicas 3 --replica-cores 1 --workload unpayable-flood --batches 12    # three runs, as in H
benchmarks/backlog_memory.py target/release/kairn                                     # three runs side by side, on a tmpfs
```

| Measure | Result |
|---|---|
| Other trades that settled in their first batch | all 4,800,000 |
| Finality for the slowest member, once the 10 million wait | 0.48 to 1.45 s; without them 0.28 to 0.53 s |
| The same while they arrive, at 167,000 a second | 2.4 to 4.3 s |
| Added disk space a day, from 150 nearly idle batches of one run | 59 MiB of a replica's history; under 1 MiB of a member's statements |
| Peak memory with 12 million waiting, which is the default quota | replica 1,535 MiB; each of four counterparties at most 500 MiB |
| The same after SIGKILL and a restart, which takes 11 to 14 s | replica 1,525 MiB; counterparty 507 MiB |
| A counterparty while it serves its daily statement | 713 MiB |
| Release 0.4.0 under the same memory caps, before each of those runs | The first counterparty aborted during the flood, so nothing else was measured. |

**Finality is missed.** The member that cannot pay is short in every batch, so each close runs exclusion, and looks up every new debit among the waiting trades.
These runs precede [changes to those lookups](backlog.md#a-shorter-close). A counterparty's resident size is within 1 GiB,
but its statement failed under an `RLIMIT_DATA` of 1 GiB, which also counts untouched memory. It passed under 1.5 GiB.
[The journal](backlog.md#results) has operation counts for backlogs of 100,000 to 10 million trades.

## The cost of release 0.6.0

```sh
kairn bench --replica-cores 1 --gateways 4 --rate 40000 --batches 4 --audit never --data-directory /dev/shm/runs
```

Each release ran three times, in turn, on one otherwise idle host. Every trade settled. Processor times include provisioning.

| Release | A replica's mean processor time a trade, µs | The busiest one's, in 45 s | Ack p99, ms | Finality p99, ms |
|---|--:|--:|--:|--:|
| 0.5.0 | 8.8, 7.1, 7.9 | 14 to 17 s | 46, 44, 45 | 185, 144, 189 |
| 0.6.0 | 15.3, 17.1, 15.9 | 28 to 31 s | 52, 60, 55 | 227, 284, 258 |

A replica needs about a third of a core more at the peak, because it verifies every signature. The fixes were not timed one by one. On separate 1-core machines, the leader of
0.5.0 had [less idle time than that](#a-latency-on-1-core-machines), so give replicas two cores.

## Earlier releases

```sh
kairn bench --replica-cores 1 --rate 40000 --batches 2 --audit never --data-directory /dev/shm/runs
kairn bench --replica-cores 4 --rate 1000000 --batches 2 --audit never --data-directory /dev/shm/runs
```

Each version ran its own `kairn bench` with five replicas, in turn on one host, three times. Release 0.5.0 also had `--gateways 4`. The baseline is commit `8c22387`, and
0.4.0 is `5af8ed3`. Every trade settled in its first batch. In the runs marked \*, the host lost 90 to 430 s of processor time to other tenants, and in the others under 1 s.

| Offered | Version | Ack p99, ms | Finality p99, ms | A replica's mean processor time a trade, µs | All gateways, µs | Peak memory, MiB |
|--:|---|--:|--:|--:|--:|--:|
| 40,000/s | baseline | 41, 39, 61\* | 413, 343, 911\* | 18.2, 17.5, 24.1\* | | 642 |
| | 0.4.0 | 44, 42, 56\* | 181, 145, 264\* | 16.3, 13.3, 19.0\* | | 762 |
| | 0.5.0 | 44, 102\*, 51\* | 163, 350\*, 205\* | 7.2, 10.4\*, 9.4\* | 38 to 51 | 763 |
| 1,000,000/s | baseline | 153, 126, 635\* | 1,075, 1,055, 2,309\* | 2.0, 2.0, 2.4\* | | 1,864 |
| | 0.4.0 | 73, 49, 340\* | 811, 597, 1,345\* | 3.3, 2.3, 2.7\* | | 4,527 |
| | 0.5.0 | 63, 328\*, 152\* | 654, 1,603\*, 990\* | 1.6, 2.1\*, 2.0\* | 2.8 to 3.1 | 1,680 |

These runs show no gain in latency over 0.4.0. A replica needs less processor time, but at 40,000/s that work has only moved to the gateways. Processor times include provisioning,
and for 0.4.0 the prefaulting of its heap.

## Interfaces

These were measured with release 0.5.0. **Target:** `kairn submit` and HTTP each carry 600,000 trades/s, and one Python process 12,000 trades/s in calls of ten. A default of 100,000 trades is closed out in
seconds, and a dealer's day of 7.5 million trades is reconciled in bounded memory.

[These scripts](../benchmarks/README.md#member-interfaces) start five replicas and the member nodes on one host. The data is on a tmpfs, unless stated. A time is that of the whole command or
call, and a cell has the median of three runs, with the worst run in parentheses. Except for bulk submission, the scripts ran side by side, each on its own 8 or 16 cores.

### Submission

```sh
benchmarks/time_interfaces.py target/release/kairn --submit-runs 2    # 1,000,000 trades at a time
benchmarks/time_small_requests.py target/release/kairn
```

| Interface | Trades a second |
|---|--:|
| `kairn submit` | 733,000 (572,000) |
| HTTP, one request | 937,000 (593,000) |
| Python, one call | 354,000 (235,000) |
| Python, 64 threads with ten trades a call | 18,100 (17,400) |

The first three rows have nine runs each, three of them on disk. **Met** at the median. One run of `kairn submit` and one of HTTP missed the target, each the first submission
to a new cluster. Each submission has one counterparty, and a pair of members may have [3,000,000 unsettled trades](../docs/commands.md#limits), so that rate lasts only with more counterparties.

### Pending trades and a close-out

```sh
benchmarks/time_interfaces.py target/release/kairn --trades 1000000
```

| Seconds, with 1,000,000 pending trades | Command line | HTTP | Python |
|---|--:|--:|--:|
| Look up one trade | 0.06 (0.06) | 0.09 (0.10) | 0.06 (0.08) |
| Projected funding | 0.08 (0.11) | 0.14 (0.17) | 0.07 (0.85) |
| List the pending trades | 5.7 (5.9) | 1.8 (4.2) | 7.1 (7.4) |
| Read all events | 5.0 (6.2) | 4.0 (4.3) | 9.3 (9.4) |
| Hold, by counterparty | 1.3 (1.6) | 1.3 (1.7) | 1.3 (1.5) |
| Release, from a list | 5.4 (5.8) | | 6.5 (9.1) |
| Close out: both parties cancel, by counterparty | 2.3 (4.1) | 3.6 (3.8) | 2.3 (3.0) |
| An issuer's supply | 0.08 (0.09) | | 0.09 (0.11) |
| An issuer's feed of 1,000,000 deposits | 2.5 (3.4) | | 3.0 (4.0) |

With `--trades 10`, a hold or a release takes up to 0.3 s, a close-out up to 1.4 s, and a projection 0.02 s (0.86 s). Every other step takes under 0.15 s.

### A dealer's day

```sh
benchmarks/time_statement.py target/release/kairn
benchmarks/time_lost_disk.py target/release/kairn --runs 1
```

The day has 7,560,000 trades in 63 batches, and its JSON statement has 2.7 GiB. The node used at most 109 MiB in every step.

| Step | Seconds | The client's peak memory |
|---|--:|--:|
| `kairn statement` (CSV) | 7.1 (9.7) | 22 MiB |
| `kairn statement --json` | 12.5 (14.0) | 22 MiB |
| HTTP, JSON | 12.6 (16.8) | 10 MiB |
| Python, `save_statement` | 13.1 (14.1) | 34 MiB |
| `kairn verify` | 41 (51) | 126 MiB |
| Python, `iterate_statement_trades` | 18 (24) | 34 MiB |

| Trades in the dealer's history | From a start on an empty disk until a trade that it funds has settled | Until it serves statements again |
|--:|--:|--:|
| 720,000 | 0.46 s (0.47 s) | 0.6 s (0.6 s) |
| 7,440,000 | 0.37 s (0.37 s) | 2.9 s (3.4 s) |

Batches close every 500 ms here. With the default interval, the trade also waits up to 10 s for the next close.

### Replay and audit

```sh
python3 examples/generate_scenario.py peak --batches 3 --rate 300000
time taskset -c 0-7 kairn replay peak --output results
kairn bench --replicas 1 --replica-cores 8 --gateways 4 --rate 2000000 --batches 3 --audit never --data-directory runs --keep-data
time kairn audit --network runs/* --directory runs/*/replicas/1/data
```

| Command | Trades | Cores | Seconds, in three runs | Trades a second |
|---|--:|--:|--:|--:|
| `replay` | 9,000,000 | 8 | 3.0, 4.5, 4.5 | 1,990,000 to 3,040,000 |
| `audit` | 60,000,000 | 32 | 22.0, 24.2, 22.2 | 2,480,000 to 2,730,000 |

The audit keeps up with B's rate. `replay` did in the first run, and fell just short in the other two, in which the host lost processor time to other tenants.
