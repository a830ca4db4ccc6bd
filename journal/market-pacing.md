# Pacing and key tables on separate machines

## The question

On one host, sending without a tick lowers the acknowledgements' median, and key tables lower a replica's processor time. Does either hold with a real round trip, and with each member on its own machine?
One run of `market` with an early version of the pacing showed almost no gain, but its close hid everything else, and the machines' stolen time varies by the minute. So this test alternates the
[baseline](market-baseline.md) and the candidate on `peak`, whose close is cheap, on the same machines as target A.

## Method

The layout was the baseline's, on new machines. The candidate was the tree of the pacing's last commit, with the key tables; every replica had AVX-512 IFMA. `load floor` ran first, on `peak`: p50 10.3 ms, p99 64 ms.
Six runs of three batches alternated, each from a cold start, and each passed the members' checks and the audit. A seventh, the candidate's first, was lost to a mistake in the script that gathers the records.

## `peak`

| | Baseline | Candidate |
|---|--:|--:|
| Acknowledgement p50, ms | 42.5, 32.1, 32.4 | 28.4, 19.2, 20.4 |
| Acknowledgement p99, ms | 106, 100, 74 | 68, 50, 60 |
| Finality p99, ms | 216, 302, 146 | 164, 235, 154 |
| `member_queue` p50, ms | 8.7, 8.5, 8.5 | 3.3, 0.09, 0.09 |
| `gateway_round_trip` p50, ms | 20.6, 16.5, 16.5 | 12.4, 9.1, 9.7 |
| `verification` p50, ms | 3.6, 3.3, 3.2 | 0.7, 0.6, 0.7 |
| Log entries, thousands | 2.7, 2.6, 2.7 | 10.9, 11.8, 12.4 |
| A replica's mean processor time, s | 29.8, 27.1, 26.8 | 33.1, 32.7, 33.3 |
| The leader's idle time | 60, 73, 72% | 31, 36, 43% |

The gain holds: the median falls by a third, to about twice the floor, and the p99 is at the floor's. The target of 15 ms is still missed. Finality does not change beyond the noise.

The price is the leader's time. It has four times the entries, and its packets cost more in the tunnel (18% of its cores, against 3 to 11%) than the key tables save. So a 1-core leader is likely to be worse
off than before, which was not measured here. What remains above the floor is mostly the network's share of the two round trips: `commit` is 4 ms of the gateway's 9.5, and that is 9.5 of the member's 14.

## `market`

One run of 12 batches, which also passed `load verify`. The median fell from 52 to 31 ms, but the baseline ran on other machines. The settled value is the baseline's: 93.86% during the load, and 98.81% after the drain.
The tails are still the close of rules 5, so the next step is to run [rules 6](rules-6-cost.md) on the replicas. The rest of this entry is that run's `timings.md`.

## Where the time went

4800000 trades in 120.0 s of load and 12 batches. Members: 320; their processes: 320; replicas: 5; gateways: 10; Raft terms: 1. The schedule slipped by 0 ms. Failed checks: 0.

### The time beside the limit

|  | Measured, ms | Limit, ms | Ratio | The limit is |
|---|--:|--:|--:|---|
| acknowledgement, p50 | 31.5 | 10.3 | 3.1 | measured by `kairn load floor` |
| acknowledgement, p99 | 1826.8 | 64.3 | 28.4 | measured by `kairn load floor` |
| finality, p50 | 2499.4 | 37.8 | 66.0 | estimate |
| finality, p99 | 4600.3 | 37.8 | 121.6 | estimate |

A round trip from the checking machine to the idle leader took 1.8 ms, and the median replica's fdatasync 0.87 ms on average under load. The floor sends each trade over the same hops, with one fdatasync (0.48 ms at p50) and no other work. Finality needs 8 round trips, 4 fdatasyncs, and 19.9 ms for the median batch's 548857 trades, at an assumed 75 ns each to net, divided by a replica's cores (4), and 17.5 ns each to send.

### The phases of a close

Milliseconds from the scheduled close until that share of the machines had finished. A member's times are by its own clock.

| Phase | Median batch (6): half | 90% | last | tail | Slowest (10): half | 90% | last | tail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| replicas have published the calls | 78.0 | 166.0 | 166.0 | 0.00 | 85.0 | 98.0 | 98.0 | 0.00 |
| members have verified their calls | 40.9 | 64.4 | 101.1 | 36.7 | 38.5 | 70.3 | 109.8 | 39.4 |
| members' answers are applied | 119.0 | 122.5 | 156.0 | 33.5 | 123.7 | 127.2 | 167.9 | 40.7 |
| replicas have signed the result | 2753.6 | 4036.9 | 4036.9 | 0.00 | 3252.9 | 5010.9 | 5010.9 | 0.00 |
| replicas have published the statements | 3187.8 | 4258.4 | 4258.4 | 0.00 | 3478.2 | 5377.7 | 5377.7 | 0.00 |
| members have verified their statements | 3113.4 | 3165.2 | 3245.6 | 80.4 | 3380.9 | 4322.3 | 4924.7 | 602.4 |

On the leader:

| Step | Median batch, ms | Slowest, ms | Share of all closes |  |
|---|--:|--:|--:|---|
| `freeze_commit` | 10.0 | 12.2 | 0% | commit Freeze |
| `freeze` | 65.0 | 72.8 | 2% | net, and publish the calls |
| `previous_batch` | 0.01 | 0.02 | 0% | wait for the previous batch |
| `funding` | 81.0 | 82.9 | 3% | wait for the members' answers |
| `close_commit` | 12.9 | 7.3 | 0% | commit CloseFunding |
| `close` | 2925.6 | 3151.9 | 71% | compute and sign the result |
| `certificate` | 14.6 | 42.3 | 1% | wait for a majority's signatures |
| `settle_commit` | 151.7 | 112.8 | 4% | commit Settle |
| `statements` | 11.4 | 7.6 | 0% | publish the statements |
| `verification` | 0.00 | 1434.8 | 18% | members verify them |
| total | 3272.1 | 4924.7 | 100% | until the last member has verified |

### Acknowledgements

| Trades of | Typical (p50), ms | Slowest 1% (p99) | Max |
|---|--:|--:|--:|
| all members | 31.5 | 1826.8 | 2916.4 |
| the dealer | 35.3 | 2293.8 | 2916.4 |
| members that use HTTP | 34.3 | 2113.5 | 2916.4 |

A member's own p99 was at most 1564.7 ms for half of the members, 1638.4 ms for 90%, and 2293.8 ms for the last. The median member waited for an acknowledgement during 93% of the load.

The hops of a command, over all nodes since each started. A round trip contains the hops that follow it, and the rest of it is the network's.

| Hop | Mean, ms | p50 | p99 | Commands | Messages |
|---|--:|--:|--:|--:|--:|
| `member_queue` | 10.7 | 6.6 | 39.6 | 2014357 | 2014357 |
| `member_round_trip` | 26.0 | 18.9 | 89.2 | 2014357 | 2014357 |
| `gateway_queue` | 2.6 | 1.8 | 11.5 | 2054907 | 313043 |
| `gateway_round_trip` | 21.6 | 11.4 | 164.3 | 2054907 | 270957 |
| `leader_queue` | 9.6 | 1.2 | 50.9 | 2057718 | 313043 |
| `commit` | 4.7 | 4.3 | 12.9 | 2057718 | 48569 |
| `verification` | 1.3 | 0.83 | 10.5 | 10288590 | 207734 |
| `admission` | 1.2 | 0.40 | 16.2 | 10288590 | 242845 |

### The machines during the load

The columns from Computing to Idle divide the time of the cores that the node may use. Other processes include the nodes that share those cores. The last three are shares of the elapsed time, the first and the last of them summed over threads. An idle node waits for the next trade, or for the hops and steps above.

| Node | Cores | Seconds | Computing | Kernel: sending, system calls | Interrupts | Other processes | Stolen | Waiting for disk | Idle | In fdatasync | Disk busy | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| leader 5 | 4 | 120 | 30% | 8% | 4% | 17% | 3% | 2% | 35% | 31% | 24% | 129% |
| follower 1 | 4 | 120 | 22% | 6% | 4% | 10% | 7% | 3% | 48% | 28% | 23% | 42% |
| follower 2 | 4 | 120 | 24% | 7% | 4% | 11% | 5% | 3% | 47% | 28% | 23% | 53% |
| follower 3 | 4 | 120 | 22% | 7% | 3% | 8% | 27% | 3% | 30% | 47% | 36% | 110% |
| follower 4 | 4 | 119 | 25% | 8% | 3% | 8% | 29% | 3% | 24% | 52% | 40% | 153% |
| gateway 6 (median) | 2 | 120 | 8% | 5% | 5% | 20% | 20% | 0% | 42% | 0% | 0% | 34% |
| gateway 3 (90th percentile) | 2 | 120 | 6% | 4% | 3% | 14% | 34% | 0% | 39% | 0% | 0% | 29% |
| gateway 7 (busiest) | 2 | 120 | 8% | 5% | 4% | 16% | 37% | 0% | 29% | 0% | 0% | 48% |
| member KAJRDEFF (median) | 1 | 120 | 5% | 2% | 1% | 1% | 4% | 0% | 87% | 0% | 0% | 2% |
| member KAJHDEFF (90th percentile) | 1 | 120 | 7% | 2% | 1% | 3% | 12% | 0% | 74% | 1% | 1% | 5% |
| member KAABDEFF (busiest) | 1 | 120 | 23% | 10% | 4% | 14% | 9% | 0% | 40% | 1% | 1% | 12% |
| the dealer | 2 | 120 | 18% | 11% | 3% | 3% | 7% | 0% | 58% | 1% | 1% | 17% |

### Why the last ones were last

The lag is behind the 90%, or behind the half where those are all. Work is a member's trades or a replica's processor time. The cause is inferred from these columns, which cover the whole load. Answers that were last together, in one entry, are left out.

| Phase | Last machine | Times last | Greatest lag, ms | Work, times the median's | Stolen | In fdatasync | Idle | Likely cause |
|---|---|--:|--:|--:|--:|--:|--:|---|
| answer | KAALDEFF | 3 of 7 | 62.3 | 9.0 | 33% | 2% | 42% | more work; slower machine: stolen time |
| answer | KACGDEFF | 1 of 7 | 37.7 | 2.4 | 3% | 0% | 84% | more work |
| signature | replica 4 | 10 of 12 | 3883.8 | 1.1 | 29% | 52% | 24% | slower machine: stolen time; slower machine: disk |
| signature | replica 3 | 1 of 12 | 1791.7 | 1.0 | 27% | 47% | 30% | slower machine: stolen time; slower machine: disk |
| signature | replica 2 | 1 of 12 | 571.7 | 1.0 | 5% | 28% | 47% | none in its counters: it waited for others, or stalled briefly |
| verified statement | KAAVDEFF | 1 of 12 | 602.4 | 5.5 | 8% | 1% | 66% | more work |
| verified statement | KAACDEFF | 1 of 12 | 456.1 | 25.1 | 21% | 1% | 64% | more work; slower machine: stolen time |
| acknowledgements' p99 | KAAADEFF | 1 of 1 | 655.4 | 112.8 | 7% | 1% | 58% | more work |

No close waited for a member until the funding timeout.
