# The trade-id index

## Problem

De-duplication must be exact, and is on the acknowledgement path. It has two loads. Capacity puts 200 million keys into one date at 1 to 2
million a second, with a budget of 400 ns a trade. History keeps seven dates of 25 million in well under 1 GiB, and must reopen in about 3 s.
The disk gives 200 MB/s to everything, and one write of each 36-byte entry already takes 72 MB/s at 2,000,000/s.

## Options

| option | evidence | verdict |
|---|---|---|
| hash table in memory | earlier evaluation: 152 to 165 ns and 23 bytes a key, for the keys alone | 4 GB for seven dates |
| fjall, redb | earlier evaluation: 8,500 and 10,700 ns a key, rising | too slow |
| a filter per run | earlier evaluation: 59 ns a probe | 190 probes at 200 million keys |
| merged runs behind one filter per date | not built | each level rewrites every entry; the disk has no room for that |
| **runs written once, and merged fingerprints in memory** | below | chosen |

A filter says only *whether* a key may be present, so it needs few runs, and few runs need compaction. A *locator* stores a 16-bit tag and
an 8-bit run number per key, so it also says *where*. Only these 3 bytes are ever merged, and only in memory. Runs take 39.2 bytes a key.

A checkpoint does not flush a short run, which would use up run numbers. It records the length of the append-only memtable (1 to 4 us), and
later writes the new entries as a delta file. Short deltas are rewritten together, so their number stays logarithmic.

Members choose ids, and can search for keys with equal bits. Every position therefore comes from a hash with a random salt per date.

## Measurements

`examples/measure_storage.rs`, on a shared 32-core AMD EPYC virtual machine with 4 KiB pages. Lookup and insertion of new keys in calls of
2,000, at 2,000,000 keys/s, every answer checked. Each row is **one** run of 100 s, under different load from other work, so small
differences mean nothing. The page cache held all files: cold reads and a cold open were not measured.

200 million keys in one date:

| version | ns a key, by quarter | slowest call | load average |
|---|---|--:|--:|
| 2^20 entries a run, 64 runs a locator | 193, 288, 393, 483 | 109 ms | 5 |
| 256 runs a locator | 198, 276, 270, 239 | 93 ms | 21 |
| and spare buffers | 158, 182, 184, 209 | 7.9 ms | 12 |
| and 2^19 entries a run | 440, 688, 289, 313 | 1.8 s | 67 |

**Wrong guess 1:** that an overlapped locator probe costs about 25 ns, so that small locators, which are cheaper to merge, would do. Each
one added about 100 ns, probably because each of its misses is also a nested page walk. A 256-run locator has the same size per key.

**Wrong guess 2:** that a lazily zeroed table avoids the rehash spike. Logging each slow call showed 20 to 50 ms of CPU time, always at the
call where a memtable got its full 8 MiB table: random insertions fault in 2,048 pages at once. The worker now touches the next table in
advance, and the entry buffer is reused.

The first half of the last row ran while other clusters loaded the machine. Its stalls look like back-pressure, which then began at three
unwritten memtables (0.8 s of input). The limit is now eight; the row was not measured again.

Seven dates of 25 million keys, both at the same time, load average 49:

| entries a run | ns a key | p99.9 of a call | slowest call | resident | open | old duplicate |
|---|---|---|--:|--:|--:|--:|
| 2^20 | 137 to 169 | 4.2 to 6.4 ms | 16 ms | 937 MiB | 2.0 s | 6.9 us |
| 2^19 (chosen) | 140 to 177 | 4.7 to 7.0 ms | 14 ms | 733 MiB | 1.7 s | 4.4 us |

2^19 is the default, because the memory matters every day and a second locator (beyond 134 million keys a date) only at capacity.
The goal of no call above 5 ms is **missed** on this loaded machine. Without a rate limit, the 2^20 version took 175 million keys in 30.7 s
(5.7 million a second, 220 MB/s), and back-pressure set the pace.

## Roofline

A new key needs three random cache lines: the memtable slot, the bucket offsets and the tags. With ten misses in flight at 100 ns each (an
assumption, not measured), that is 30 ns. The measured 140 to 210 ns is five to seven times as much, and allows 5 to 7 million keys a second on
one thread, so the index is not the limit at 2,000,000. Huge pages are the next thing to try.

## Known cost

Opening a second index in a process that has just dropped a large one, as a snapshot installation does, raised the resident size from 733 MiB
to 1,258 MiB. The allocator probably keeps the old locators' memory in the worker's arena.

## Format 2

At 2,000,000 trades/s the index's 39 bytes were half the disk's budget, and lookups slowed with each 134 million keys.

| option | bytes a key | verdict |
|---|--:|---|
| a fingerprint and a location in history | about 8 | Rejected on paper. A lost or archived chunk would stop de-duplication, and a rebuilt replica would need six days of history before it applies an entry. |
| a 96-bit key | 23 | Rejected on paper. A member could construct a collision. |
| **omit the 37 key bits that the position implies; pack the numbers** | 27.2 | Chosen. It loses nothing. A match also reads the block's fingerprints, so that all 128 bits are compared. |

One locator now covers a whole date. Buckets have free slots, so a run is inserted in place instead of copying the locator. Beyond 256 runs the
buckets double, and the tag gives a bit to the run number.

`measure_storage /dev/shm index 1 400 3000000`, old and new side by side, with the product's allocator, at a load average of 30 to 50. It is one run; a pair before the first fix below agreed.

| 400 million keys in one date | old | new |
|---|--:|--:|
| median ns a key, by quarter | 215, 315, 472, 600 | 203, 250, 299, 307 |
| CPU ns a key: caller, worker | 428, 259 | 294, 216 |
| the same for 60 million keys | 267, 259 | 294, 246 |
| an old duplicate, us | 5.6 | 9.0 |
| open, s | 3.9 | 13.9; 5.0 with three loads instead of twelve, on a quieter machine |

So small dates gain no CPU time. The remaining growth is probably cache misses and false matches, which reach 0.3% of new keys.

**Failed:** all shards doubled their buckets at the same run, and insertions waited for 8 and 12 s. Each shard now doubles at its own run; the slowest call took 124 ms.

**Wrong guess:** that prefetch instructions would halve a lookup. They changed it by less than the noise.

The worker now holds the locator's write lock while it inserts a block, so a worker that loses its core delays lookups. Under this load, p99.9 of a call was 11 to 24 ms, against 11 to 21 ms.
