# What a market trade costs the ledger's three stages

## Problem

On separate machines a `market` trade took 1.0 to 1.8 µs in preparation, and 1.0 to 1.4 µs in each of `Admission` and `Settlement` ([market-rules-6.md](market-rules-6.md)).
A million trades a second need each serial stage at about 0.5 µs.

## Method

`cargo run --release -p kairn-storage --example measure_stages -- DIRECTORY 1000000 2000 3 320 10` applies a signed log with the shape of `market`: 320 members, a group of each
every 10 ms, and 70% of the second submissions by number. Each stage has its own thread, so the rows cross cores as on a replica, and the index is the real one. It reads each thread's
processor time. The host was a shared AMD EPYC with AVX-512, at load averages of 25 to 140, and the builds had no LTO. Figures are ns a trade, as the range of the second batch in three repeats.

## Changes

| Change | Stage | Before | After |
|---|---|--:|--:|
| Rows by kind, no atomic operation for a new trade, pages by hash, a hand-written codec of results (measured together) | `Admission` | 456-492 | 214-256 |
| Prefetches run up to three commands ahead; members' keys and sequences are in vectors; short results are inline | `Admission` | 295-348 | 278-309 |
| | the same, with 950 members at 200,000/s and a group every 20 ms | 636-765 | 292-516 |
| The same prefetches, and the collector finds a trade of the newest batch in a vector | `Settlement` | 454-619 | 349-447 |
| | the same, with 950 members | 713-912 | 384-631 |
| Ids and terms are hashed in passes over 16 rows, and an id is validated in four vectors and written in place | preparation | 515-583 | 501-545 |
| The memtable prefetches the entry at the end of a probe, and searches only its candidates | memtable | 89-93 | 74-80 |

The two builds of a row ran side by side, except those of the first row. The load differs between rows, so only the figures within a row are comparable.

The collector's vector matters because one trade in 1,000 is held. Each hold made its shard hash all its new records, which was 14% of the stage.

Digests, keys and signatures are also encoded as `f64` values, which postcard copies whole and with the same bytes, and a new encoding starts with 128 bytes. On a real replica at 100,000 trades/s, serde's share of
the samples went from 3.3% to 2.6%. That is one run each, of builds that differ in other changes too.

## The limit

The limits are estimates. A cache line counts 8 ns, which is a miss of 100 ns with 12 in flight. The first and the last build ran side by side. The last also has [implicit match notices](storage-cost.md), which took about 100 ns from `Settlement`.

| Stage | What a trade needs | Limit | First build | Last build |
|---|---|--:|--:|--:|
| preparation, with the index's runs | 2.6 blocks of SHA-256 (50), BLAKE3 of 90 bytes (50), 0.03 signatures (80), decoding (30), 3 lines | 230 | 665-732 | 592-641 |
| `Admission`, with the memtable | 12 lines: rows 3, memtable 3, its pair 1, the unmatched table 2, its outputs 3 | 100 | 647-722 | 358-394 |
| `Settlement`, without history | 9 lines, and BLAKE3 of 156 bytes (20) | 90 | 547-705 | 262-291 |

## Real processes

`kairn bench --workload market --rate 250000 --batches 2 --replicas 1 --replica-cores 8 --gateways 2 --audit never` ran three times with each build, alternately, on 20 cores of that host. The members' checks passed.
The first build is 8e3d49d3. The second has all changes but the memtable's, and other work on history and on the close, which also runs on the thread of `Settlement`. Each thread's time covers its whole life, and so the set-up and the drain.

| ns a trade | Before | After |
|---|--:|--:|
| preparation | 1,300, 1,366, 1,298 | 1,058, 1,104, 1,156 |
| `Admission` | 1,293, 1,309, 1,309 | 819, 850, 823 |
| `Settlement` | 1,204, 1,193, 1,257 | 738, 763, 750 |
| the whole replica | 10,254, 10,560, 11,000 | 8,614, 9,565, 9,371 |
| ack p99, ms | 174, 123, 249 | 2,064, 216, 239 |

Latency did not improve on this overloaded host, and the run with 2,064 ms was not examined. On separate machines with IFMA, at 1,000,000 trades/s and with only the first two changes, the three threads took 0.55 to 0.67, 0.51 to 0.63 and
0.63 to 0.76 µs. Their sum is about 1.9 µs, against an aim of 1.5.

## What stands in the way

- **Much of the cost belongs to a group or an entry, not to a trade.** On separate machines a replica took 214 s for 30 million trades, and 232 s for 45 million in the same time. In the benchmark with 950 members, a group of eight rows
  costs about 6 µs in preparation and 2 µs in each serial stage. At 100,000 trades/s, context switches and wake-ups were a fifth of a real replica's samples.
- **No single load is left.** The largest in `Admission` has 2.6% of its samples. A store that misses the cache is cheap until an atomic operation, or a load that cannot be forwarded, waits for it.
- **A first batch pays for fresh pages:** 14% of `Settlement` in a run of three batches. See [memory.md](memory.md).

## Not kept

| Option | Why not |
|---|---|
| jemalloc's `tcache_max:524288,slab_sizes:1-16384:16` | The allocator's share of a replica went from 7.0% to 6.0%, in one run each. Every member's node would pay for the larger slabs. |
| No change of thread between preparation and `Admission` for an entry that is already prepared | Not built: those threads' switches are about 50 ns a trade. |
| Hashing the id's key into a member's digest, in place of the id | Not built: all of BLAKE3 is 7% of `Settlement`, and each member and auditor would have to hash every id. |
| A cheaper digest for a match by number | Not built: the counterparty chooses the id and the terms, so anything linear in them lets it construct a collision. |

## Signature tables for AVX2

Without AVX-512 IFMA, signatures are most of preparation. [`experiments/avx2-signature-tables.patch`](../experiments/avx2-signature-tables.patch) sums the same tables with AVX2, and passes the
same tests. `verification_cost` ran on this host, with the library built for AVX2 too. Figures are µs a signature, from one run.

| Signatures in a batch | 1 | 4 | 8 | 16 | 128 |
|---|--:|--:|--:|--:|--:|
| The library, with AVX2 | 40.0 | 21.3 | 17.6 | 15.8 | 13.2 |
| Tables, with AVX2 | 17.9 | 14.7 | 13.7 | 13.4 | 14.4 |
| Tables, with IFMA | 7.3 | 3.6 | 2.9 | 2.5 | 2.4 |

**Wrong guess:** that tables would take 7 µs. They need 168 multiplications of four lanes, and the library's batch about as many, so they save only its square root and its shared doublings.
A loaded replica has 20 to 50 commands in an entry, where that is about a tenth. It was not kept, because it is more arithmetic on which replicas must agree, and 64 KiB for each signer.
