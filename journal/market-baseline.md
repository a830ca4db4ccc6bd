# The baseline: market traffic at the brief's size

## The question

Where does the time go when the behaviour of release 0.6.0 takes `market` at 40,000 trades/s, with each of 320 members on its own machine? One host cannot answer that: it has no round trip, its
members share cores with the replicas, and it has no slow machine to wait for. The smallest cluster that does is target A's: five replicas, the gateways, an operator and 320 members.

## Method

The baseline of release 0.7.0 is commit 4c78a0f5. It has the workloads, the timings and `load floor`, and no change of 0.6.0's behaviour.

```sh
kairn init network --hosts hosts --gateways 10 --workload market --members 320 --instruments 60000 --rate 40000 --batches 12 --seed 11
```

Five replicas had four cores each, ten gateways two, the dealer two and every other member one. Each was a small virtual machine, whose traffic passes a tunnel on its own cores ("Other processes" below). The hypervisor took
up to 49% of single machines. `load floor` ran on the same machines just before. This is one run, from a cold start. The members' checks, the replicas' digests, the audit and `load verify` passed.

## What it shows

- **The close is 81% of finality.** It takes 0.6 s in batch 1, and 2.9 s in the median batch, on one thread, while the replicas are 36 to 70% idle. Everything else together takes about 330 ms, which alone misses the target of 250 ms.
- **The close also sets the acknowledgements' tail.** Their p99 is 91 to 186 ms in the first three batches, and 1 to 4.3 s from the fifth, when a close outlasts the second of trades that flow control admits ahead of it.
- **The machines mostly wait,** so the coordination must change, and not their number: [close.md](close.md) and [rules-6.md](rules-6.md) do that.
- **The floor was 11.5 ms, and not the 7 ms of an idle round trip.** Its hops carry 80,000 submissions a second, a packet for each, on machines that lose time to the hypervisor. Twice this floor is 23 ms, and the target is 15.
- **Settled share:** 93.86% of the value during the load, and 98.81% after the drain. Later versions must not fall below that on this seed.

| Batch | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Backlog after it, thousands | 42 | 80 | 112 | 141 | 168 | 181 | 197 | 217 | 234 | 243 | 259 | 255 |
| Finality p99, s | 0.6 | 1.9 | 2.3 | 2.6 | 2.8 | 3.7 | 4.9 | 3.5 | 4.1 | 3.8 | 5.1 | 3.2 |
| Acknowledgement p50, ms | 53 | 40 | 34 | 36 | 42 | 51 | 67 | 74 | 49 | 79 | 79 | 95 |
| Acknowledgement p99, s | 0.19 | 0.11 | 0.09 | 0.69 | 1.1 | 1.0 | 2.0 | 2.5 | 2.4 | 2.9 | 2.4 | 4.3 |

The rest of this entry is the run's `timings.md`.

## Where the time went

4800000 trades in 120.0 s of load and 12 batches. Members: 320; their processes: 320; replicas: 5; gateways: 10; Raft terms: 1. The schedule slipped by 0 ms. Failed checks: 0.

### The time beside the limit

|  | Measured, ms | Limit, ms | Ratio | The limit is |
|---|--:|--:|--:|---|
| acknowledgement, p50 | 52.2 | 11.5 | 4.6 | measured by `kairn load floor` |
| acknowledgement, p99 | 3194.9 | 47.1 | 67.8 | measured by `kairn load floor` |
| finality, p50 | 3141.1 | 57.4 | 54.7 | estimate |
| finality, p99 | 5020.1 | 57.4 | 87.5 | estimate |

A round trip from the checking machine to the idle leader took 3.8 ms, and the median replica's fdatasync 1.8 ms on average under load. The floor sends each trade over the same hops, with one fdatasync (0.41 ms at p50) and no other work. Finality needs 8 round trips, 4 fdatasyncs, and 19.9 ms for the median batch's 549349 trades, at an assumed 75 ns each to net, divided by a replica's cores (4), and 17.5 ns each to send.

### The phases of a close

Milliseconds from the scheduled close until that share of the machines had finished. A member's times are by its own clock.

| Phase | Median batch (12): half | 90% | last | tail | Slowest (11): half | 90% | last | tail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| replicas have published the calls | 72.0 | 109.0 | 109.0 | 0.00 | 84.0 | 202.0 | 202.0 | 0.00 |
| members have verified their calls | 50.9 | 66.9 | 139.8 | 72.8 | 63.9 | 186.5 | 219.5 | 33.0 |
| members' answers are applied | 172.5 | 172.5 | 217.0 | 44.5 | 214.6 | 271.2 | 274.5 | 3.3 |
| replicas have signed the result | 2473.2 | 3113.1 | 3113.1 | 0.00 | 3835.5 | 4931.2 | 4931.2 | 0.00 |
| replicas have published the statements | 3152.4 | 3204.6 | 3204.6 | 0.00 | 5004.0 | 5162.9 | 5162.9 | 0.00 |
| members have verified their statements | 3141.1 | 3160.0 | 3210.4 | 50.3 | 4992.0 | 5026.9 | 5070.1 | 43.2 |

On the leader:

| Step | Median batch, ms | Slowest, ms | Share of all closes |  |
|---|--:|--:|--:|---|
| `freeze_commit` | 11.9 | 16.7 | 0% | commit Freeze |
| `freeze` | 97.1 | 180.3 | 2% | net, and publish the calls |
| `previous_batch` | 0.04 | 0.09 | 0% | wait for the previous batch |
| `funding` | 107.9 | 77.4 | 4% | wait for the members' answers |
| `close_commit` | 13.4 | 13.8 | 1% | commit CloseFunding |
| `close` | 2882.8 | 4642.9 | 81% | compute and sign the result |
| `certificate` | 20.3 | 24.8 | 2% | wait for a majority's signatures |
| `settle_commit` | 64.9 | 149.0 | 3% | commit Settle |
| `statements` | 6.2 | 57.9 | 0% | publish the statements |
| `verification` | 5.8 | 0.00 | 6% | members verify them |
| total | 3210.4 | 5162.9 | 100% | until the last member has verified |

### Acknowledgements

| Trades of | Typical (p50), ms | Slowest 1% (p99) | Max |
|---|--:|--:|--:|
| all members | 52.2 | 3194.9 | 4751.4 |
| the dealer | 65.0 | 3686.4 | 4751.4 |
| members that use HTTP | 59.4 | 3473.4 | 4751.4 |

A member's own p99 was at most 2785.3 ms for half of the members, 3194.9 ms for 90%, and 3686.4 ms for the last. The median member waited for an acknowledgement during 98% of the load.

The hops of a command, over all nodes since each started. A round trip contains the hops that follow it, and the rest of it is the network's.

| Hop | Mean, ms | p50 | p99 | Commands | Messages |
|---|--:|--:|--:|--:|--:|
| `member_queue` | 14.2 | 9.3 | 54.8 | 1770238 | 1770238 |
| `member_round_trip` | 47.5 | 33.8 | 203.9 | 1770238 | 1770238 |
| `gateway_queue` | 5.3 | 3.2 | 15.7 | 1837004 | 94362 |
| `gateway_round_trip` | 41.5 | 23.2 | 271.7 | 1837004 | 91057 |
| `leader_queue` | 19.3 | 2.9 | 173.5 | 1840863 | 94362 |
| `commit` | 7.5 | 5.6 | 31.3 | 1840863 | 11343 |
| `verification` | 4.9 | 4.1 | 22.4 | 9204315 | 55704 |
| `admission` | 2.3 | 1.5 | 17.5 | 9204315 | 56715 |

### The machines during the load

The columns from Computing to Idle divide the time of the cores that the node may use. Other processes include the nodes that share those cores. The last three are shares of the elapsed time, the first and the last of them summed over threads. An idle node waits for the next trade, or for the hops and steps above.

| Node | Cores | Seconds | Computing | Kernel: sending, system calls | Interrupts | Other processes | Stolen | Waiting for disk | Idle | In fdatasync | Disk busy | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| leader 5 | 4 | 119 | 25% | 5% | 2% | 5% | 17% | 2% | 44% | 21% | 17% | 63% |
| follower 1 | 4 | 119 | 20% | 3% | 2% | 4% | 0% | 1% | 70% | 8% | 8% | 10% |
| follower 2 | 4 | 119 | 23% | 4% | 2% | 7% | 5% | 1% | 57% | 13% | 10% | 26% |
| follower 3 | 4 | 120 | 22% | 4% | 2% | 7% | 8% | 2% | 55% | 15% | 13% | 24% |
| follower 4 | 4 | 119 | 21% | 5% | 2% | 5% | 28% | 2% | 36% | 31% | 24% | 83% |
| gateway 5 (median) | 2 | 120 | 7% | 3% | 4% | 17% | 13% | 0% | 55% | 0% | 0% | 22% |
| gateway 4 (90th percentile) | 2 | 120 | 3% | 3% | 2% | 8% | 49% | 0% | 35% | 0% | 0% | 25% |
| gateway 9 (busiest) | 2 | 120 | 4% | 3% | 2% | 11% | 45% | 0% | 35% | 0% | 0% | 24% |
| member KALDDEFF (median) | 1 | 120 | 3% | 1% | 0% | 1% | 7% | 0% | 88% | 1% | 1% | 2% |
| member KAKNDEFF (90th percentile) | 1 | 120 | 3% | 1% | 0% | 2% | 16% | 0% | 77% | 2% | 2% | 5% |
| member KAABDEFF (busiest) | 1 | 120 | 21% | 9% | 2% | 0% | 23% | 0% | 45% | 1% | 1% | 28% |

### Why the last ones were last

The lag is behind the 90%, or behind the half where those are all. Work is a member's trades or a replica's processor time. The cause is inferred from these columns, which cover the whole load. Answers that were last together, in one entry, are left out.

| Phase | Last machine | Times last | Greatest lag, ms | Work, times the median's | Stolen | In fdatasync | Idle | Likely cause |
|---|---|--:|--:|--:|--:|--:|--:|---|
| answer | KAJHDEFF | 2 of 8 | 312.5 | 0.7 | 21% | 2% | 71% | slower machine: stolen time |
| answer | KAAADEFF | 4 of 8 | 76.6 | 112.8 | 14% | 3% | 46% | more work; slower machine: stolen time |
| answer | KAEADEFF | 1 of 8 | 44.5 | 1.4 | 4% | 0% | 89% | none in its counters: it waited for others, or stalled briefly |
| answer | KAHNDEFF | 1 of 8 | 41.2 | 0.8 | 7% | 1% | 85% | none in its counters: it waited for others, or stalled briefly |
| signature | replica 4 | 5 of 12 | 979.4 | 1.0 | 28% | 31% | 36% | slower machine: stolen time; slower machine: disk |
| signature | replica 5 | 4 of 12 | 1095.7 | 1.1 | 17% | 21% | 44% | slower machine: stolen time; slower machine: disk |
| signature | replica 2 | 2 of 12 | 1132.6 | 1.0 | 5% | 13% | 57% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAAADEFF | 3 of 12 | 235.8 | 112.8 | 14% | 3% | 46% | more work; slower machine: stolen time |
| acknowledgements' p99 | KAAADEFF | 1 of 1 | 491.5 | 112.8 | 14% | 3% | 46% | more work; slower machine: stolen time |

No close waited for a member until the funding timeout.
