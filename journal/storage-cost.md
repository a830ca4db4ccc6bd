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

Dropping the comparison of repeated rows would save 55 ns. It was rejected: the ledger compares 128 bits of a hash of the id, and a collision would store a group with the wrong signature.

## The members' checkpoints

A node sent its books after every 16 MiB of events, which is every batch for the dealer, and the books of a market are nearly as large as a batch's events. It now also waits for 16 times their size, or 30 batches.
A node with an empty disk therefore reads more events, in proportion to its books.

The replica left the copy in the page cache, and ext4 writes all of a file that is renamed over another. The log's next sync waited behind it. The replica now has at most two pieces of 256 KiB in the disk's queue.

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
