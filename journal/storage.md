# Log, history and snapshot files

All figures are from `examples/measure_storage.rs` on a 32-core AMD EPYC virtual machine. Other builds and clusters shared its
cores and disk (load average 5 to 50), so the tails are noisy.

## The log: a torn tail or corruption

An invalid record is either a write that a crash interrupted, which must be removed, or damage to acknowledged data, which must not be.

| option | why not |
|---|---|
| Any valid record after the invalid one means corruption | A disk writes unsynced sectors in any order, so an ordinary power loss would stop the replica. |
| Each record carries the durable index | The last synced group is never covered on an idle log. |
| Update the segment header after each sync | Every sync would write a second, distant page. |
| **Append a 28-byte marker after each sync** | Chosen. It shares the page that the next append dirties anyway. |

A marker contains the segment's random salt, so that recovery finds it with `memmem` and no payload can imitate it.
The marker is not synced itself; `docs/storage.md` states the gap that this leaves.

**A wrong guess.** After a failed fsync Linux keeps serving pages that it will never write, so recovery writes the unconfirmed records again.
The first version started at the first unconfirmed record. `failed_sync_stops_writes_and_reopening_makes_the_tail_durable` failed: the
marker just before that record had been dropped as well, and left a hole. Recovery now starts one record earlier.

Open and truncation cut the file with `set_length`. Otherwise stale records behind the cut become valid again when new ones have the
same length. The cost is that the rest of that one segment is appended, not overwritten.

**Recycling**, append and sync of 64 KiB, 4,096 times:

| | p50 | p99 | earlier raw measurement, p50 |
|---|--:|--:|--:|
| new segments | 542 us | 1.6 ms | 320 to 460 us |
| recycled segments | 311 us | 1.8 ms | 170 us |

In six later passes, beside a history writer, the recycled p50 was 189 to 299 us. The raw figure was not taken under the same load.
Segments are not prewritten with zeros: that doubles the bytes written until the first purge, and 1,000 member logs would each pay it.

## Background work that nobody waits for

The simulation runs all workers on one thread, so waiting for one would deadlock. Deferred work is therefore a plain function behind a
mutex. The worker calls it, and so does any caller that needs the result (`sync`, `persist`) or has got too far ahead (back-pressure).

## Incremental sync

The log measurement above, while a second process writes history at 1,000,000 trades/s. Three alternating runs of two passes each:

| history file is synced | slowest log sync of each pass, ms | p99 of each pass, ms |
|---|---|---|
| once per chunk | 46, 41, 33, 42, 40, 44 | 0.4 to 8.6 |
| every 2 MiB | 11, 2, 23, 6, 21, 15 | 0.7 to 7.4 |

The worst case improves; the p99 is within the noise. There is no rate limiter, because history and runs are produced at the trade rate and
delaying them only grows memory. Snapshot downloads and archiving are the bursts that one could help; they were not measured.

A later change replaced these syncs. Three background files could each have 2 MiB in the disk's queue, which is 27 ms at 230 MB/s, and
each sync also committed the file system's journal. Now `sync_file_range` waits for the previous 512 KiB and starts the next, which also
overlaps compression with the disk. By itself it made no difference beyond the noise of a shared, fast disk, in four alternating runs.

It was landed together with two other changes: history leaves the page cache, and a batch's funding calls and statements are copied outside
the lock that subscribers take on the runtime's threads. `kairn bench --replicas 1 --replica-cores 8 --rate 1000000 --batches 4`, alternating:

| | ack p99, ms | finality p99, ms | the same ack p99, on a host with 27 to 311 s of steal time a run |
|---|---|---|---|
| before | 50, 40, 43 | 1,378, 583, 569 | 63, 117, 112 |
| after | 41, 39, 39 | 542, 527, 506 | 86, 255, 183, each with more steal time |

A purge of the log took 3 to 4 ms on the writer's thread, and stayed there. Removing a surplus segment took 52 to 85 ms, so a purge now
removes at most one.

**Not built: fewer bytes.** On one real chunk of 400,000 trades, LZ4 stored 77.6 bytes a trade for 123 ns, and zstd level 1 stored 63.6 for
360 ns. That would lift the disk's limit by a tenth and lower the processor's, which is the next, to about the same rate, for a new format.
Storing a trade only in its submitter's stream would make each member's read decompress every other member's blocks.

## History

Events are sorted by stream on append, so that a subscriber's read is a binary search and a copy. With 1,000 streams (one with 30% of the
events), 90-byte events and 1,000,000 events/s, three alternating runs:

| | append, ns per event | live read, p50 | peak resident |
|---|---|---|---|
| new buffers for each span | 174, 228, 222 | 2.5 to 2.9 us | 130 to 136 MiB |
| buffers of an evicted span reused (chosen) | 130, 141, 145 | 2.8 to 3.0 us | 164 MiB |

That is 14% of a core at 1,000,000/s, well above the cost of the copy alone; the remainder was not profiled. Reading 930 MB back from
cached chunks took 0.97 s.

A table from log index to chunk would grow by 8,640 rows a day. A binary search over the files' headers needs no memory, and reads 17
headers after ten days. Only members that are catching up pay for it.

## Snapshots

A directory per snapshot would need hard links or a copy of the index (7 GB). One pool of files named by digest needs neither, makes "skip the
files already present" a lookup, and ties a file's lifetime to its handles, so that there is no release call to forget.

## Do the tests detect defects?

Each of these was planted by itself, and `cargo test -p kairn-storage` failed for each.

| defect | failing test |
|---|---|
| no fdatasync in `Log::sync` | `crash_keeps_synced_records_and_restores_no_removed_record`, and one more |
| no sync before a segment switch | the same |
| no `set_length` when the tail is cut | the same |
| markers ignored | `damage_to_a_synced_record_is_corruption_and_never_a_torn_tail` |
| no file sync, or no directory sync, on publication | the crash tests of history, snapshots and the index |
| no directory sync when a value is read | `crash_never_reverts_a_value_that_was_written_or_read`, and one more |
| a locator drops one bit of the run number | `lookups_are_exact_across_memtables_runs_and_locators` |
| an imported chunk is not verified | `import_refuses_damaged_and_foreign_chunks` |
