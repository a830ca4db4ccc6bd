# Writing a trade once

## Problem

A replica wrote 148 bytes a trade, so a disk of 200 MB/s stopped it near 1,500,000 trades/s. The budget at 2,000,000/s is 75. History was the largest
part, because a chunk held each trade twice: as a 26-byte row of the submitter's group, and as the receiver's 60-byte event.
Streams must keep their bytes, since members of release 0.4.0 read them.

## Method

Release 0.4.0 settled one batch of 20 million trades (`kairn bench --replicas 1 --rate 2000000 --speed 0.2 --batches 1 --keep-data`).
`experiments/history-layouts` writes that chunk's events in each layout, and checks what it reads back. Times are one thread's CPU time,
on a 2.8 GHz Xeon whose 32 cores had a load average of 30 to 70. A member's read starts with a cold page cache.

The three prototypes ran once. They store only varint rows, without the signatures, funding calls, statements and checksums of the two formats, and rebuild no events,
so their costs are lower bounds. The two formats alternated three times.

| layout | bytes a trade | write, ns | all streams (audit), ns | copy (rebuild), ns | median member: MB requested, and read from the disk | dealer: the same |
|---|--:|--:|--:|--:|--:|--:|
| format 1: LZ4 blocks per stream | 68.5 | 330, 282, 295 | 162, 131, 151 | 133, 204, 221 | 2.0, 4.1 | 236, 595 |
| the log, and offsets per member | 3.0, and keeps the log's 27 | 20 | 617 | | 104, **523** | 545, 530 |
| a row for each party | 55.2 | 181 | 107 | | 1.5, 2.3 | 163, 165 |
| a block for each pair | 28.6 | 112 | 365 | | 1.6, **568** | 167, 531 |
| **format 2: tiles of bands** | **25.6** | 346, 379, 378 | 767, 770, 824 | 42, 103, 47 | 20, 51 | 324, 438 |

A prototype's rebuild was not timed; it copies the bytes of its first column.

- **The log as history** is the only layout that meets 75 bytes. But a member with 0.1% of the trades has one in a fifth of the pages, and with the kernel's read-ahead it read the whole log.
- **Pairs** looked ideal, and request the fewest bytes. A pair has a few trades in 8 MiB of events, so its blocks are far smaller than a page, and the whole file was read again.
  Turning read-ahead off was not tried.
- **Tiles** are pairs made large enough: about 35 bands, and 64 trades a tile. A member reads 4% of the chunk, or 10% with read-ahead. Bit fields, and ids in the radix
  of their alphabet, bring a row to about 20 bytes.

## What it costs

| per trade, in that batch | 0.4.0 | now |
|---|--:|--:|
| log | 27.3 | 27.3 |
| history | 68.5 | 25.6 |
| trade-id index (`deduplication.md`) | 39.2 | 27.2 |
| the snapshot's state, once a batch; it grows with the balances | 1.0 | 1.0 |
| sum | 136 | **81** |

The budget of 75 is **missed**; 2,000,000/s needs 162 MB/s. zstd on the log's rows would save 4.6 bytes for 50 ns, before every acknowledgement, and was not adopted.

History's CPU time did **not** fall: it rose by a fifth. Reading costs five times as much, since every member of two bands scans a tile. The median
member's stream takes 0.3 s of CPU for such a batch instead of 0.03, and the dealer's 2.1 s instead of 0.6. Live streams come from memory, and are unaffected.

The writer compares each `TradeReceived` with the submitter's row, and writes plain blocks on any difference, so no change of the ledger can make the table lose
an event. A member can pad its varints; such a row stays in the residual, and costs only its sender's bytes.

| writer, one profile each | extract, ns | pack, ns |
|---|--:|--:|
| builds each frame to compare it; glibc's allocator | about 150 | about 175 |
| compares in place; the product's allocator | 137 | 130 |
| prefetches rows, cursors and tiles | 100 | 76 |

**Wrong guess:** 130 ns for the whole write, from counting instructions. A table's 8 MiB do not fit the cache, and cache misses took much of the time.

One event for a run of received trades would remove the per-trade frames from the ledger, the span and the comparison. It changes members and the auditor, and was not built.

## No migration

Both versions are read in place, and each chunk and each trade date has one. A replica starts to write version 2 when it loads or builds a snapshot under rules 4,
because no 0.4.0 replica can exist then, and none can return.

The tests crash the log, the index and history at every disk operation across that change. A member node does convert its checkpoint and its funding switch, and
`migration.rs` of the command-line tests crashes that at each of the 25 or 33 operations of a start. Its first version passed with the switch removed before the stop was written,
because the fixture's stream records the stop too. It now checks the files.

## Towards 75 bytes

The table above is from before two further changes. The log packs the ids of large records. Decoding every number of a row saved 1.7 bytes more, but cost the log's thread as much as history's, so
that was taken back. The index's rows instead got widths that follow their values, which gives 25.1 bytes a key.

`kairn bench --replicas 1 --replica-cores 8 --gateways 4 --rate 2000000 --batches 3`, three alternating runs on a quiet host. "After" also reuses buffers (`memory.md`), which touches neither thread.

| per trade | before | after |
|---|---|---|
| the log's thread, ns | 131, 122, 113 | 67, 67, 68 |
| the index's thread, ns | 200, 134, 126 | 141, 142, 141 |
| bytes written, with provisioning | 79.2, 78.3, 78.8 | 77.3, 77.8, 78.2 |
| the whole replica, µs | 2.37, 1.87, 1.77 | 1.73, 1.78, 1.80 |

So the log's thread gains 55 ns and the index's loses about 10, and a byte is saved. The total is within the noise. Both budgets are still **missed**. History holds 23.9 bytes a trade and the index 25.1.
The other 29 are the log, its partly filled pages, which each sync writes again, and the snapshots' state. The index stores 91 bits of each key, which a fingerprint and a reference into history
would replace; that makes every duplicate read a tile, and was not built.

## Each stage at 2,000,000 trades/s

From the "after" runs. The one replica serves every member's events, which four followers otherwise share. The last column is the rate at which the stage fills one core.

| threads | ns a trade | serial | limit, million trades/s |
|---|--:|---|--:|
| clients: links, replies and events | 472 to 500 | no | |
| preparation and Raft | 410 to 426 | no | |
| `Admission` | 202 to 214 | yes | 4.7 |
| `Settlement` | 188 to 192 | yes | 5.2 |
| the index | 141 to 142 | yes | 7.0 |
| history | 126 to 130 | yes | 7.7 |
| netting | 97 to 99 | no | |
| the log | 67 to 68 | yes | 14 |
| all, on 8 cores | 1,730 to 1,800 | | 4.4 |
| a disk of 200 MB/s, at 78 bytes | | | 2.6 |

The disk is still the first limit. The profile is flat: apart from page faults and the backlog, no function had more than 3.5% of the samples, on a busy host. Compiling with one code generation unit gave 1.72, 1.76 and 1.70 µs,
which is within the noise. It was not adopted.
