# What storage costs a `market` trade

## Problem

Target B allows a replica 3 µs and 100 bytes for a trade. [storage-format-3.md](storage-format-3.md) had only synthetic figures, so a real replica was profiled:
`kairn bench --workload market --replicas 1 --replica-cores 8 --gateways 2 --rate 400000 --batches 2`, once, in overload. All figures here are from builds without LTO, on a 32-core
AMD EPYC host with a load average of 30 to 70. Times vary by a third between runs.

| A trade | ns | Bytes | Largest parts |
|---|--:|--:|---|
| the clients' runtime | 3,450 | | 600 ns rebuild the streams of lagging members from chunks; 430 ns switch threads |
| the members' checkpoints | | 44 | the dealer sent 176 MB at once |
| history's thread | 935 | 65 | 290 ns compare repeated rows, in cache misses |
| the log's thread | 690 | 72 | 480 ns in the kernel |
| `Settlement`, for history | about 500 | | 300 ns append; 200 ns sort and encode the notices of matches |
| the index's files | 210 | 25 | half is page faults |
| snapshots | 100 | 17 | |

History's thread is serial, so it alone stopped a replica at about a million trades a second. Nobody had counted the checkpoints.

## History

`measure_market DIRECTORY 1000000 150 packed`, in ns a trade. The first two rows alternated twice, and the third ran once.

| Each step added to those above | `Settlement` appends | History's thread | Live reads | Reading a chunk | Bytes |
|---|--:|--:|--:|--:|--:|
| before | 248, 234 | 551, 582 | 190, 181 | 1,030, 1,097 | 48.5 |
| events in log order, implicit matches, one pass for repeats | 126, 117 | 415, 410 | 134, 123 | 921, 772 | 49.0 |
| a decoder of results without postcard | 90 | 356 | 107 | 773 | 49.0 |

- **A span holds the bytes in log order,** and each stream has 16-byte references. Before, each event was copied into one of 320 growing buffers.
- **A match is a number in two streams' lists.** A read builds the notice. The ledger no longer sorts or encodes it, which the first column does not include.
- **Repeated rows are compared in one pass,** 64 at a time. Before, the prefetches covered one group, which has about ten such rows. A row may now refer back eight tables instead of four.
- **A reader decodes an earlier trade when a row refers to it.** Before, each page decoded all that its member had received in five tables.
- **Written spans stay in memory while a reader has not reached them,** up to 128 MiB a core, and for 5 s after its last read. A larger fixed cache was rejected, because a cold start would fault it in on `Settlement`'s thread.

A chunk also keeps the open tables of a stream between its pages. With every second submission a whole row, the dealer read a cold chunk in 189, 261 and 211 ns a trade of the network before, and in 163, 144 and 166 after.
With 60 ms of event delay, both took about 80. **Wrong guess:** that the repeated scans made a dealer that had fallen behind at a million trades a second read more slowly than its stream grew. It was five times faster.

Dropping the comparison of repeated rows would save 55 ns. It was rejected: the ledger compares 128 bits of a hash of the id, and a collision would store a group with the wrong signature.

## The members' checkpoints

A node sent its books after every 16 MiB of events, which is every batch for the dealer, and the books of a market are nearly as large as a batch's events. It now also waits for 16 times their size, or 30 batches.
A node with an empty disk therefore reads more events, in proportion to its books.

The replica left the copy in the page cache, and ext4 writes all of a file that is renamed over another. The log's next sync waited behind it. The replica now has at most two pieces of 256 KiB in the disk's queue.

A script synced appends of 40 KB while another thread did the following, in three rounds. This disk takes about 3 GB/s. At 200 MB/s the second row would be 900 ms, which fits the batches that had an
ack p99 of 700 ms. That cause is inferred: those runs were not repeated with only this change.

| Beside the log | Slowest sync, ms |
|---|--:|
| nothing | 8.6, 6.9, 9.1 |
| 176 MB written, and renamed | 52, 60, 19 |
| the same in paced pieces | 12, 8.2, 17 |
| 176 MB removed | 20, 20, 8.4 |
| 64 MB removed | 9.2, 7.7, 12 |

History, the index and snapshots were paced already, and the index merges no files.

## Earlier events mean shorter rows

A member that has a trade's event sends a match by number: 12 bytes instead of about 60, and no hash or lookup on any replica. Streams were flushed every 250 ms, so most second submissions came first.
A stream is now flushed up to eight times as often, if each page still has 2 KiB.

`market` at 200,000/s on one replica, once each: the log's thread wrote 133 bytes a trade before and 121 after, and history 80 and 82. Both include the zeros ahead of small appends, and the provisioning.
After the change, 78% of the second submissions were by number; that was not counted before. The gain in processor time was not isolated, because the builds also differed in the ledger.

## The log

**The reported bytes are too high.** The benchmarks take `write_bytes` from `/proc`. With large folios, ext4 charges a whole folio each time that an append makes it dirty, but writes only the dirty blocks.
A script appended and synced as the log does, and read the device's counters, which other processes also raise:

| Bytes of an append and sync | Charged | The device wrote | Thread's time |
|---|--:|--:|--:|
| 20,000, to a new file | 24,134 | disturbed | 331 µs |
| 20,000, over zeros that were written in steps of 256 KiB | 282,242 | 28,284 | 204 µs |
| the same with `O_DIRECT` | 24,090 | 44,939 | 155 µs |
| 100,000, over zeros | 362,196 | 109,425 | 199 µs |
| the same with `O_DIRECT` | 104,100 | 114,388 | 226 µs |

So a replica that was charged 373 bytes a trade for its log had written 121. `O_DIRECT` was not built: it saved no clear time, and the marker after each sync would become a write to the device.

A purge writes two files with two syncs each, and may remove a segment. It now runs on a thread of its own, unless it empties the log. Its gain was not measured.

Preparing segments on that thread was not built. A segment's header has its first index, so only one of the three syncs of a switch could move, once in 64 MiB. Filling a segment with zeros ahead would write
the first gigabyte twice at any rate, where appends now do that only while they are small.

## Snapshots and restarts

At 750,000/s on separate machines a snapshot wrote 54 to 92 MB a batch, or 10 bytes a trade. Under overload at 1,000,000/s it grew to 880 MB, presumably pages of unmatched trades, each of which one late match rewrites.
Snapshots now average at most 16 MiB/s, unless the log since the last one has four times its size. A ratio alone was rejected: at 200,000/s with 950 members it would double a restart's replay, where the disk is not scarce.
Marking removed trades in a bitmap, as the backlog does, would remove the cause. It was not built, and neither was a collector without a copy: its 8 to 56 ms stop `Settlement` after the statements have left, and never `Admission`.

With 10 million waiting trades that did not change, a snapshot wrote 13.9 MB of state and 1.6 MB of pages. Loading them was slow: each trade was inserted into two queues, and copied for the members' totals.
The queues are now built from sorted lists, pages are decoded in parallel, and the index loads beside them. Storing the queues was rejected by the profile: two fifths of the time were page faults, which reading them would have too.

| One replica on 4 cores, 10 million waiting, three alternating starts | Until the state is loaded, s | Peak memory, MB |
|---|--:|--:|
| before | 2.9, 2.4, 2.9 | 1,480 to 1,500 |
| after | 1.3, 1.1, 1.2 | 1,090 to 1,100 |

The later build also has the other changes of the backlog, and netting on every core. Each build wrote its own directory.

## A billion ids

A restart reads 3 bytes of each id. One date used to load on one thread, and all dates before the replica served. A date now loads on every core, and dates beyond the newest 268 million ids in the background.

`measure_storage DIRECTORY index DATES 143`, once each: three dates on 8 cores of the shared host, and seven on a separate machine. It measures the index alone, with no ledger beside it.

| | 429 million ids | 1,001 million |
|---|--:|--:|
| a new key, in each quarter of the run, ns | 179, 192, 194, 196 | 216, 205, 200, 196 |
| peak memory | 2.35 GiB | 4.86 GiB |
| opening, from the page cache; until all dates are loaded | 0.84 s; 1.3 s | 0.78 s; 4.2 s |
| the same from the disk | 1.2 s; 1.9 s | 1.2 s; 4.7 s |
| absent keys that read a block | 0.10% | 0.10% |
| an old duplicate, from the disk | 57 µs | 62 µs |

That leaves the rest of a replica 1.1 GiB of target K's 6, and no whole replica was run at that size. A billion ids in *one* date would all load before the replica serves, and by calculation 0.7% of new keys would read a block.

## Fewer entries at a high rate

At 750,000/s the leader proposed 800 entries a second, and each wakes a dozen threads on every replica. `experiments/load-interval.patch` lengthens the interval with the rate, to 4 ms at a million, and the bundles' with it.
`peak` at 1,000,000/s on three replicas of one host, two alternating runs:

| | Entries | A follower, µs a trade | Ack p50, ms | p99 |
|---|--:|--:|--:|--:|
| without | 3,678; 3,858 | 2.53; 2.54 | 57; 52 | 410; 303 |
| with | 2,287; 1,869 | 2.39; 2.37 | 53; 215 | 373; 2,949 |

It saves 6%, and one run stalled for an unknown reason. It was not kept. **Wrong guess:** that such wake-ups were the 1.7 µs of the replica's runtime on separate machines. Once its threads had two names, its workers showed 50 s and its blocking jobs 220 s.

## Where a replica stands

`market` at 300,000/s on one 8-core replica, which serves all members. Two alternating runs, with the provisioning. "After" also has the other changes of the ledger and the close.

| ns a trade | Before | After |
|---|--:|--:|
| history's thread | 768, 730 | 500, 486 |
| `Settlement`, with its appends | 1,287, 1,119 | 871, 700 |
| the log's thread | 710, 596 | 761, 542 |
| the index's files, and snapshots | 160, 138 | 149, 136 |
| the replica's runtime, with its jobs | 1,806, 1,472 | 2,052, 1,405 |
| the clients' runtime, with its jobs | 2,820, 2,465 | 3,226, 2,607 |
| all threads | 10,699, 9,348 | 10,149, 8,187 |

| Bytes a trade | Before | After |
|---|--:|--:|
| the log, with the zeros ahead of small appends | 108, 103 | 104, 93 |
| history | 70, 69 | 74, 70 |
| the index; snapshots | 24; 10 | 24; 10 |
| the members' checkpoints | 9 | 0.4 |

The clients' runtime rose, probably by the more frequent pages. Five replicas divide that work by four. At this rate a group has about eight trades, so messages cost more than trades do.

**Target B's 3 µs and 100 bytes are missed.** On separate machines at 750,000/s, with only the changes of history and the checkpoints, a replica took 4.5 to 5.8 µs.

- **Bytes.** An id has 22 bytes of entropy, and the log and history each hold it. Without any signature, call or statement, the log takes 54, history 53 and the index 24. One block for the log and history was not built:
  it would still leave about 100, and a member's read would touch all of it ([history-layout.md](history-layout.md)).
- **Time.** History takes 0.4 to 0.6 µs, the log 0.25, the index's files 0.15 and snapshots 0.05 to 0.3. The runtimes take more than all of those.
- **Under overload the blocking jobs are the largest part,** at twice `Settlement`'s time. There is no profile, and two candidates. Beyond 8.4 million unmatched trades the oldest are handed over, and each late match then reads a block of the index, for 5 µs or more.
  And entries that the one early thread has no time for are verified there. For the first, a run that gets many reads should be loaded whole.
- **A follower's return with 10 million waiting** was run once, at a load average of 115 and while the backlog was still being submitted. It served 16 s after it had loaded its state. That says nothing about the 5 s of target C, which remain unmeasured.
