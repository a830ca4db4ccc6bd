# What a market trade costs the ledger's three stages

## Problem

On separate machines a `market` trade took 1.0 to 1.8 µs in preparation, and 1.0 to 1.4 µs in each of `Admission` and `Settlement` ([market-rules-6.md](market-rules-6.md)).
A million trades a second need each serial stage at about 0.5 µs.

## Method

`cargo run --release -p kairn-storage --example measure_stages -- DIRECTORY 1000000 2000 3 320 10` applies a signed log with the shape of `market`: 320 members, a group of each
every 10 ms, and 70% of the second submissions by number. Each stage has its own thread, so the rows cross cores as on a replica, and the index is the real one. It reads each thread's
processor time. The host was a shared AMD EPYC with AVX-512, at load averages of 25 to 50, and the builds had no LTO. Figures are ns a trade, as the range of the second batch in three repeats.

## Changes

| Change | Stage | Before | After |
|---|---|--:|--:|
| Rows by kind, no atomic operation for a new trade, pages by hash, a hand-written codec of results (measured together) | `Admission` | 456-492 | 214-256 |
| Prefetches run up to three commands ahead; members' keys and sequences are in vectors; short results are inline | `Admission` | 295-348 | 278-309 |
| | the same, with 950 members at 200,000/s and a group every 20 ms | 636-765 | 292-516 |
| The same prefetches, and the collector finds a trade of the newest batch in a vector | `Settlement` | 454-619 | 349-447 |
| | the same, with 950 members | 713-912 | 384-631 |
| Ids and terms are hashed in passes over 16 rows, and an id is validated in four vectors and written in place | preparation | 515-583 | 501-545 |

The two builds of a row ran side by side. The load differs between rows, so only the figures within a row are comparable.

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
