# Ten days of history

## Problem

A replica must run for ten days of 25 million trades in 2 GiB, restart in 10 s, and cost the same on day
ten as on day one. Old duplicates must not stall new trades. Only the index alone had been measured.

## Method

`kairn bench-history` runs one replica process, because five do not fit the disk. The operator closes
each batch with `SetSchedule`, and the fault hook `clock_offset_ms` moves the clock. A genesis in the past
needs no hook, but a leader that is catching up freezes on a timer, so batches would not have one size.

Each column is **one** run of a different build, unpinned, on 32 cores shared with builds and clusters.
The load differed so much that small differences mean nothing, and no change was measured by itself.
All three settled 255,323,814 trades with every answer right, and passed the audit.

| | run 1 | run 2 | run 3 (kept) |
|---|--:|--:|--:|
| load average | 60 to 190 | 80 to 110 | 30 to 100 |
| trades/s | 190,000 to 1,060,000 | 480,000 to 1,870,000 | 740,000 to 800,000 |
| CPU ns a trade, days 1 and 10 | 1,725 and 1,954 | 2,179 and 1,767 | 2,066 and 1,987 |
| the same, lowest and highest day | 1,725 and 2,185 | 1,678 and 2,179 | 1,697 and 2,066 |
| peak resident MiB, days 1 and 10 | 1,665 and 2,396 | 1,596 and 2,673 | 1,488 and **2,190** |
| ack p99 without duplicates | 38 ms | 23 ms | 18 ms |
| with a flood, warm cache | 764 ms at 185,000/s | 62 ms at 123,000/s | 28 ms at 126,000/s |
| with a flood, cold cache | 6,815 ms at 19,000/s | 140 ms at 86,000/s | 69 ms at 125,000/s |
| six restarts, three of them cold | 6.4 to 19.8 s | up to 18.1 s | 2.4 to 3.3 s |

## Old duplicates

Each costs one read on the admission thread. The quota charged for them after the answer, but it grows
with the cores and the disk does not, so 65,000 reads were queued ahead of new trades.

From run 2, a lane's bytes in flight are limited by its recent share of old duplicates, and 64 reads are
announced to the kernel together. Duplicates from the last five batches do not count, because both
parties may submit every trade. A member's first burst is still limited only by its bytes in flight.

## Restart

Run 1's slowest restart spent 15 s replaying the log, which held the floods: duplicates add few bytes,
so no snapshot had been due. From run 3 they count towards the next snapshot, and dates open on three
threads with their summaries prefetched. Run 3 also restarted on a much quieter machine.

The restarted replicas of runs 1 and 2 reported 9 GB resident. That was the driver's size: `getrusage`
keeps the maximum across `fork` and `exec`. The replica now reads `VmHWM`.

## Memory: first missed by 7%

Memory stops growing once the window has its six dates, but at 2,190 MiB. The index adds about 100 MiB a
date. The rest is the high-water mark of a heap that is never purged (`memory.md`), at 20 times the peak
rate: two heap profiles on day one had 562 and 644 MiB live in a process that peaked at 1,778 MiB. It
rises in steps, such as 308 MiB on day 4. After a restart the peak was 1,765 to 1,887 MiB.

| tried for 16 batches, once each | peak MiB |
|---|--:|
| defaults, with the heap profiler | 1,562 |
| two cores | 1,385 |
| mimalloc: `PAGE_RECLAIM_ON_FREE=1`, `PAGE_FULL_RETAIN=0`, `GENERIC_COLLECT=100` | 1,576, 1,454, 1,459 |
| mimalloc: `PAGE_MAX_CANDIDATES=32`, `REMAP_THRESHOLD=0` | 1,647, 1,677 |
| mimalloc: `ALLOW_THP=0`; not kept, because every small page would fault | 1,310 |

**Wrong guess:** that mimalloc's 4 MiB pages held memory for each thread. This version has them off.

**Reverted:** counting the history cache by capacity, which was up to 138 MiB for 64 MiB of events. Run 2
had it and used more memory, at a higher rate, and it sends subscribers to the disk sooner.

**Kept:** at most 48 blocking threads, after run 2 had 110 tokio threads; log entries allocated at their
size; and inactive dates giving up their memtable's unused capacity. That saves up to 18 MiB a date, and
this workload is near its best case.

## Memory: met with another allocator

`memory.md` has the change. Two rounds of three runs side by side, with seeds 0 to 2, on 20 cores that builds shared.
Every answer was right.

| | first round, data in memory | second round, on disk |
|---|--:|--:|
| load average, when sampled | 40 to 85 | 30 to 60 |
| peak resident MiB | 1,690 to 1,749 | 1,689 to 1,833 |
| 18 restarts | 2.4 to **11.0 s**, two above 10 s | 1.7 to 4.9 s |
| CPU a trade, day 10 against day 1 | **+25 to +30%** | -1 to +4% |
| the same, day 7, with a full window | +8 to +13% | -19 to -22% |
| seconds for day 1 and day 10 | 35 to 36, 47 to 49 | 32, 42 to 45 |

The cost of a day moves together in all three runs, and in both directions, so it follows the other load and not the
history. A run on an idle machine, and ten days on one core at the real rate, are still to do.

## Reads beside acknowledgements

`kairn bench --replica-cores 1 --batches 4 --faults history-reads`, three alternating runs on a quiet 32-core machine:

| | ack p99, ms | served by two replicas in 30 s |
|---|---|--:|
| no reads | 79, 75, 60 | |
| reads, unlimited | 195, 196, 178 | 9.1 to 10.2 GB |
| reads, limited to 16 MiB/s while trades arrive | 73, failed, 78 | 0.24 GB, and 96 statements |

The rest of the budget probably went to statements of the first two batches, whose search reads the provisioning
commands. **The failed run** was reproduced: a subscription that waited for the budget sent no heartbeat, and its
client gave up. It now sends them while it waits.

## An archive that is newer than the disk

A replica counted every archived chunk up to its snapshot as its own history. After a restore, one that was emptied
but kept its archive would have served the abandoned trades. Refusing such an archive at the start would miss that
replica, which cannot tell a restore from a lost disk. Fetching everything again would punish each lost disk. So the
later chunks wait until one equals a peer's, whose certificate chains to all earlier ones.

## With format 2

One run at the full size, built without link-time optimisation, at a load average of 30 to 50: 255,323,814 trades settled and audited, a peak of 1,718 MiB (1,803 after
a restart), six restarts in 3.5 to 5.3 s, and day ten 7% below day one. A trade took 4.2 to 4.7 us of CPU, of which the history and index workers had 10% and 5%.
Release 0.4.0, with link-time optimisation, took 2.9 us on its first day beside it. That difference was not traced.
