# Peak load on one core

The goal is 40,000 trades/s on five one-core replicas, with ack p99 within 50 ms and finality p99
within 250 ms. The first work met the first, and missed the second by 27 to 55 ms; [finality.md](finality.md) continues it, and [the last section](#the-close-traced) meets both.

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
clusters on one disk. Hedging, netting ahead and the headroom thread off together gave 82 ms against 102 in one run. The cause was not found then.

## The close, traced

Temporary probes recorded each entry's stages on every replica and each submission at the members, beside a profile of the replicas' cores, in bins of 100 ms.
A p99 allows 100 ms of slow acknowledgements per batch. 3.6% were slower than 48 ms, most of them in the 800 ms after a close:

- For 300 ms the core was full: admission 33%, settlement 28%, clients 17%, Raft 14%, and the compression of the funding calls 6%.
- For the next 300 to 500 ms the core was half idle and round trips took 16 ms, but acknowledgements still took 80 ms. The members' pacers had
  taken the close for congestion, and kept waiting. Making large groups wait under congestion had widened that, which probably was the regression above.
- Late commands were hedged after 15 ms, so the close also brought duplicates, and moved members from one follower to the others.

| Kept | Why |
|---|---|
| Congestion counts only after 500 ms of slow round trips | a close or a burst is over sooner |
| Small groups collect for 25 ms, not 20 | 15% fewer groups at 26 ms (10,200 to 8,600 a second) |
| No hedge before 50 ms | above the round trip during a close |
| Zeros are written ahead of small log appends | a 9 KB append and sync: 0.39 to 0.17 ms, and 0.17 to 0.09 ms of CPU, in a plain loop |
| The funding calls are compressed after `Settle` | 15 ms less work before finality |
| Background threads at nice 12 on one or two cores | writing an index run took a quarter of the core for 200 ms |
| Headroom buffers are released 500 ms before a close | held at a `Freeze`, they coincided with freezes of 220 to 340 ms instead of 50; not measured alone |
| No overflow checks in curve25519-dalek | 0.4 of 11 µs a signature, from the table above; not measured again |

The first seven commits together, with settlement still at nice 4, alternately with 0.2.0: ack p99 46, 49 and 46 ms against 56, 71 and 60, and finality p99
301, 324 and 287 ms against 221, 346 and 307. Then the final code, with one change at a time turned off. Three rounds of three batches, on a machine whose cores
waited 4 to 16 s a round for the hypervisor (0.3 s in the next table):

| Turned off | Ack p99 (ms) | Finality p99 (ms) |
|---|--:|--:|
| nothing | 58, 106, 48 | 240, 160, 186 |
| the pacer's 500 ms | 97, 51, 83 | 258, 289, 389 |
| 25 ms | 67, 47, 54 | 255, 202, 220 |
| the zeros | 49, 49, 47 | 244, 236, 232 |
| the later hedge | 56, 80, 105 | 221, 231, 433 |
| the deferred compression | 49, 50, 48 | 251, 254, 214 |
| nice 12 | 55, 48, 47 | 319, 211, 214 |

Each change lowers the median of finality, by 28 to 103 ms, but only the pacer's ranges are clearly apart. The acknowledgements show nothing here: two of the
three runs with everything on missed 50 ms, with single waits of 176 and 358 ms whose cause was not traced.

### The priority of settlement

Three runs of four batches each on a quiet machine, with the probes on:

| Niceness of settlement | Other settings | Ack p99 (ms) | Finality p99 (ms) |
|--:|---|--:|--:|
| 4 | hedges after 15 ms, immediate compression | 47, 45, 51 | 294, 307, 408 |
| 4 | hedges after 60 ms, immediate compression | 46, 45, 45 | 275, 295, 193 |
| 2 | hedges after 50 ms | 46, 45, 46 | 198, 238, 274 |
| 0 | the same (chosen) | 45, 47, 45 | 204, 226, 204 |
| 0 | and large groups wait 20 ms | 45, 47, 46 | 206, 213, 179 |
| 0 | and small groups wait 28 ms | 48, 48, 47 | 218, 219, 189 |

The wrong guess was that acknowledgements needed a lower priority for settlement. Finality's p99 is that of the slowest follower in the worst batch, and
a low priority let one follower take twice as long as the median. One follower's slow acknowledgements fit within the 1%. Large groups still wait 10 ms,
because at 1,000,000/s every group is large.

A close with retried trades is up to three times the work, so it runs in the netting pool at nice 3, for its first 300 ms. Without that
bound, one replica in a batch took 1.2 s.

| Not kept (one run each) | Result |
|---|---|
| entries every 7 ms | 4 ms more for every ack, and the same CPU time: the cost is per group, not per entry |
| the clients' runtime sleeps 1 ms before it parks | 3 ms more for every ack, and no gain |
| at 1,000,000/s, the two hashes of each trade in loops of their own, and a prefetch of the agreements | no change beyond the noise in a profile |
