# Peak load on one core

The goal is 40,000 trades/s on five one-core replicas, with ack p99 within 50 ms and finality p99
within 250 ms. This work met the first, and missed the second by 27 to 55 ms; [finality.md](finality.md) continues it.

All runs are `kairn bench --replica-cores 1 --audit never` on an otherwise idle 32-core virtual machine
(AMD EPYC), with the replicas and 320 members on one disk unless "tmpfs" is stated. The members'
checks ran and passed; the full audit did not run.

## Result

Five batches, alternating runs. "Before" is commit 8c22387, and "after" includes everybody's changes
since then, not only those below.

| | ack p50 (ms) | ack p99 (ms) | finality p50 (ms) | finality p99 (ms) | CPU seconds per replica |
|---|---|---|---|---|---|
| before | 29, 27, 26 | 112, 96, 101 | 1,248, 508, 526 | 1,700, 700, 682 | 38 to 45 |
| after | 24, 24, 25 | 45, 48, 48 | 222, 257, 249 | 277, 291, 305 | 31 to 35 |

## The problem

Netting is not the cost. A batch of 400,000 trades takes about 0.1 s of CPU, and the last batch of a run,
which has no load beside it, was final in 150 to 176 ms in five of the six runs. But the replica used
0.8 of its core between batches, and netting got what was left.

That load is per group, not per trade. A member may hold a trade for only 20 ms, and most members
trade rarely, so there are an estimated 10,000 groups a second, of four trades each. Every replica
verifies each one. A follower's profile was 34% curve arithmetic, 17% kernel in the runtime's threads,
and 6% the settlement thread. At 24 us a signature, verification alone takes a quarter of the core.

## What was kept

Apart from the first two rows, each figure is one run of three or four batches. Identical runs
differed by up to 20% in CPU time and 50 ms in finality p99, so smaller differences show nothing.

| change | by itself |
|---|---|
| Cache decompressed public keys | 24.3 to 18.1 us per signature, in batches of 40 |
| AVX-512 backend of curve25519-dalek, selected at run time | 24.3 to 16.4 us; 11.1 us with the cache |
| Both, and thin LTO, which was not measured alone | tmpfs, 30 s: 22 CPU seconds to 21; finality p99 471 to 294 ms. The second run shared the machine with another cluster |
| At most two disk jobs at a time for all simulated members | ack p99 55 to 43 ms, maximum 249 to 91 ms |
| Preparation on the admission thread, on one core | tmpfs: 21.1 to 17.6 CPU seconds, which is within the noise; no gain in finality |
| Settlement thread at normal priority, not nice 5 | tmpfs: finality p50 241 to 202 ms; ack p99 42 ms |
| Simulated members reuse a bounded set of blocking threads | finality p99 276 to 248 ms |
| Build the transfers while members answer the funding call | `CloseFunding` 88 ms to between 47 and 57; finality p50 252 to about 220 ms |

The stalls after each batch came from the benchmark's layout: 320 members synced their statements at
once on the replicas' disk. The same commit had ack p99 96 ms on the disk and 45 ms on a tmpfs. The
limit on disk jobs and the thread pool change the harness only; a real member has its own machine.

## What failed

| attempt | result |
|---|---|
| `SCHED_BATCH`, so that a packet does not preempt verification | It looked best alone (ack p99 44 ms, finality p50 212 ms). With settlement at normal priority, ack p99 was 53 to 55 ms in four runs, probably because each change of thread waits for a time slice. Removed. |
| Sleep up to 1 ms before the runtime parks | ack p50 26 to 32 ms; no gain in finality |
| Entries every 8 ms and forwarding every 4 ms | 4 ms more for every ack; CPU within the noise |
| Deliver an entry's replies in one task, to wake the runtime once | 28.8 and 25.8 CPU seconds with it, 25.8 without |
| Event pages every 250 ms, not 100 | 27.2 CPU seconds; no gain on loopback. It may gain where packets cost more |
| No overflow checks in libraries | 11.0 to 10.6 us per signature; not worth losing the checks |
| `target-cpu=native` | 11.0 us, the same as run-time selection |

The wrong guess was that context switches were the main waste. Four of these attempts reduce them, and
none gained measurably.

## Where finality goes

Milliseconds after the close, for the median replica in a typical batch:

| step | ends at |
|---|---|
| `Freeze` commits | 5 |
| positions and funding calls | 60; 90 on the slowest replica |
| every member has answered, and `CloseFunding` commits | 125 |
| statements | 175 |
| attestation, and `Settle` is applied | 205; 240 on the slowest replica |
| the last member has verified its statement | 260 to 290 |

Funding and the members' p99 both wait for the slowest follower, which nets on less than half a core.
Not tried: a higher priority for settlement than for admission, and positions that are updated as
trades arrive. Verifying a group only on the replica that took it would save most of the signature
cost, but one faulty replica could then forge a member's commands.

## Default and failed deliveries

One run each, on a tmpfs beside another cluster, with `SCHED_BATCH` still on. A default of 60 batches was
not run.

| workload | exclusion | slowest finality | ack p99 |
|---|---|---|---|
| `dealer-default`, 4 batches and 2 to drain | at most 6.4 ms | 2,394 ms in the first batch of the default (limit 2,500); then at most 548 ms | 57 ms, against 55 for `peak` |
| `delivery-fails`, 3 batches | about 1 ms | 415 ms | 45 ms |

## A caution about the measure

In two exploratory runs the members reported a lower finality than the replicas logged (105 ms against
more than 200). Those runs were discarded. In the six runs of the first table, each batch's
slowest member was later than the two replicas whose logs were compared. The [review](review.md#the-harness)
found two ways in which the members' clock could understate finality, and closed both.

## After netting ahead, hedging and two runtimes

On a quiet host with every node on one disk, 544245b had a worse ack p99 than f735e81: 73 to 94 ms against 49 to 64, in three
alternating pairs. On a tmpfs, single side-by-side runs gave 42 ms against 49, and finality p99 215 ms against 321. Turning off
hedging, netting ahead, the headroom thread, the second runtime or half of the pacing gain, one at a time, changed nothing beyond the noise, on a tmpfs or with three
clusters on one disk. Hedging, netting ahead and the headroom thread off together gave 82 ms against 102 in one run. The cause was not found.
