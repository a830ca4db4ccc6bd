# Netting with arrays

## Problem

Freeze, the cover check and the transfers are on the path to finality in every batch: 250 ms in all for 400,000 trades on
one slow core, and 5 s for 10 million on eight. The design had already measured maps (468 ms and 23 s), so this started
from counting sorts. Sums exceed 64 bits, and the result must not depend on the thread count.

## Design

- **Chunk-local counting sort by instrument.** Each chunk of up to 524,288 trades sorts itself, and an instrument is read
  as one slice per chunk. One global parallel scatter would need `unsafe` or atomics; it was not built.
- **Shards of consecutive instruments** are netted into a member-indexed array. Members appear in order of first trade,
  so slot numbers do not depend on how the work was split. A test compares 1, 2, 3 and 8 threads.
- **Cash** goes into a triangular matrix per thread, with a bitmap so that a small batch does not scan it.
- **Everything is `i128`.** A 64-bit path would need two instances of every array. It was not built or measured, since the
  wide one fits the budget, and one huge trade would switch the narrow one off.
- **Legs, debit lists and slacks are built only if somebody is short.** That costs 24 to 28 ms at 400,000 trades, which a
  funded batch does not pay. Legs are still counted at freeze, with one stamp per pair.
- **Holds and suspensions net the remaining trades again.** They change edges, legs and worst cases, and patching those
  would be a second implementation. A batch with any hold pays one more freeze.
- **Transfers** sort debits and credits by amount, pair equal ones, then match the rest in order. The peak batch takes
  237,024 against a lower bound of 182,759 (1.30 times); 3,000 trades take 3,227 against 2,779.

## Measurements

`cargo run --release -p kairn-netting --example evaluate -- speed`, with `--trades`, `--members`, `--instruments`,
`--threads` and `--retried`. AMD EPYC, 32 cores, **shared with builds and clusters at a load average of 55 to 80**, so
the multi-threaded rows and the maxima are pessimistic. Milliseconds, median (maximum) of 5 to 21 runs.

| Batch | Threads | Case | Freeze | Cover | Legs | Exclusion | Readmission | Transfers, causes | Total |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 10 trades, 1,000 members, 100,000 instruments | 1 | funded | 0.57 | 0.01 | | | | 0.02 | 0.64 (2.0) |
| 3,000 trades, 320 members, 100,000 instruments | 1 | funded | 0.64 | 0.05 | | | | 0.16 | 0.84 (1.7) |
| 400,000 | 1 | funded | 18.6 | 3.6 | | | | 13.3 | 36 (99) |
| 400,000 | 1 | 2% fails | 16.4 | 0 | 27.1 | 1.0 | 3.7 | 15.8 | 64 (78) |
| 400,000 | 1 | dealer out | 15.8 | 0 | 26.7 | 0.5 | 2.8 | 18.5 | 66 (213) |
| 400,000 | 1 | no cash, tight | 16.2 | 0 | 27.0 | 1.7 | 42.0 | 16.6 | 105 (148) |
| 400,000 + 1,000,000 retried | 1 | dealer out | 65 | 0 | 96 | 1.1 | 27 | 45 | 225 (951) |
| 400,000 + 1,000,000 retried | 1 | dealer out, tight | 58 | 0 | 129 | 8.6 | 116 | 41 | 335 (596) |
| 10 million | 8 | funded | 207 | 10 | | | | 81 | 291 (677) |
| 10 million | 8 | 2% fails | 176 | 0 | 206 | 1.3 | 64 | 128 | 567 (1,507) |
| 10 million | 8 | dealer out | 164 | 10 | 244 | 1.0 | 38 | 275 | 766 (1,183) |
| 20 million, 1,000 members | 8 | funded | 365 | 18 | | | | 113 | 498 (1,043) |
| 20 million, 1,000 members | 8 | 2% fails | 395 | 1 | 581 | 4.9 | 140 | 205 | 1,357 (3,181) |
| 20 million, 1,000 members | 8 | dealer out | 282 | 11 | 360 | 10.0 | 87 | 328 | 1,092 (1,702) |

At lower loads (30 and 47), the funded 400,000 took 23.5 ms, and the funded 10 million 139 ms.

## Roofline

One core copies 23 GB/s here. A funded batch of 400,000 must read 12.8 MB of trades and write about 17 MB of positions
and transfers: 1.3 ms. The measured 24 to 36 ms is far from that. The work is scatters, dependent lookups and sorts of a
few elements, and the profile is flat: no function of the crate is above 10%. Tuning stopped there, with netting at about
a quarter of the finality budget on a core half as fast.

The larger risk is **first touch of memory**, at 1.5 GB/s on this virtual machine. Zeroing fresh pages in the kernel was
21 to 44% of three profiles, and one run in a new process reached 521 ms against a median of 38.

## What was tried

| Change | Result |
|---|---|
| `select_unpredictable` for a trade's side in edges and legs | Freeze of the funded batch, three alternating pairs: 19.6, 21.3, 21.7 to 16.9, 12.9, 17.3 ms. No gain visible in the fails case, nor in the legs step. Kept. |
| `MIMALLOC_PURGE_DELAY=-1`, with 5 s between runs | 42 ms without, 44 with. The guess that the allocator returns the memory between batches was not confirmed; this benchmark allocates nothing while it sleeps, so a replica may differ. |
| glibc's allocator in the benchmark | 64 ms for the funded batch, and 30 ms with trimming disabled. The benchmark now uses the binary's allocator. |

Not done: the list of rolled trades is assembled on one thread, which is the likely reason for the 275 ms of transfers
and causes with the dealer out of 10 million trades.
