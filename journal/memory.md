# Page faults on the critical path

## Problem

On a fresh 1-core virtual machine the first batch took 7.4 s to become final and the second 0.5 s. A
profile of a follower had the kernel's page zeroing on top, at 12.8%, ahead of signature verification.
Touching fresh memory ran at 0.5 GB/s, and 1.7 GB/s the second time: the hypervisor backs a page only
when it is first used, and takes it back when the guest frees it. The allocator returned each batch's
buffers to the system within a second, so later batches paid too.

## Tried

| Change | Setting | Before | After |
|---|---|--:|--:|
| Never purge freed memory (measured together with longer message intervals) | 1,000,000/s, 8 cores | ack p99 422 ms, finality p50 1.5 s | 153 ms, 0.8 s |
| Touch 512 MiB once the directory is large (measured together with `grouping.md`) | 40,000/s, 1 core | first batch 7.4 s | 4.0 s |

These are single runs, and neither change was isolated, so they show a direction and no more.

Rejected without a measurement: touching memory in step with the collecting batch. A huge-page fault
takes 4 ms or more and the kernel was not preemptible, so it would move the stall from finality to the
acknowledgements. It was built later, with a pause after each fault: see [finality.md](finality.md).

## The allocator

Never purging makes resident memory the high-water mark, and with mimalloc ten days of history reached
2,190 MiB (`history.md`). A heap profile on day one had 758 MiB live in a process of about 1,450 MiB. In
mimalloc's source each thread starts its search at another 32 MiB chunk. The likely mechanism is that
long-lived objects come to pin every chunk, so that each buffer of several megabytes opens a new one. No
option changes that search. jemalloc takes the oldest, lowest range that fits.

Peak MiB of `kairn bench-history`, one run each, with only the allocator changed, at load averages of 40 to 120:

| allocator, with huge pages | day 1 | day 3 | day 5 | day 7 |
|---|--:|--:|--:|--:|
| mimalloc, never purged (the run in `history.md`) | 1,488 | | | 2,190 on day 10 |
| jemalloc, never purged, 8 arenas and a shared one from 64 KiB | 1,170 | 1,635 | 1,953 | stopped |
| jemalloc, never purged, one arena | 1,094 | 1,391 | 1,709 | 2,032 |
| **the same, with `lg_extent_max_active_fit:40`** | 1,058 | 1,375 | 1,587 | 1,660 |
| jemalloc, one arena, purged after 60 s | 1,006 | 1,269 | 1,481 | 1,590 |

**Wrong guess:** that one arena would be enough. It looked flat for 48 batches, and then grew by 160 MiB a
day for about 100 MiB of data. By default jemalloc does not split a free range for a request that is 64
times smaller, and takes fresh memory instead, expecting to purge the range.

Purging after 60 s saves another 70 MiB. It was not chosen, because the first batch after a quiet minute
would pay the faults again.

One arena could have made threads wait for each other. `kairn bench --replicas 1 --replica-cores 8 --rate
1000000 --batches 4`, three alternating runs on a quiet 32-core machine:

| | ack p99, ms | finality p99, ms | replica CPU, s | peak resident, GB |
|---|---|---|---|---|
| mimalloc | 50, 42, 40 | 1,427, 573, 530 | 155, 142, 138 | 2.06, 2.11, 2.04 |
| jemalloc | 40, 43, 40 | 597, 664, 624 | 145, 147, 142 | 2.31, 2.32, 2.52 |

So acknowledgements are the same, and at this rate it costs about 15% of memory and of finality. mimalloc
gives a vector that grows beyond 32 MiB its own mapping, which it extends without a copy and unmaps when
it is freed, whatever the purge setting.

Three smaller changes followed, and were measured only together: a snapshot releases each account once
it is written (copies on write had been up to 200 MiB), the history cache's buffers grow by a quarter (they
held 146 to 159 MiB for 64 MiB of events), and a member's array of balances has its exact size.

## Choice

jemalloc with one arena, never purged (`crates/kairn/src/allocator.rs`). A replica touches 32 bytes per
(member, asset), up to 512 MiB, on a low-priority thread: a test network of four members touches
nothing, and the association's gets 512 MiB.

The page cache needs fresh pages too. History leaves it 48 spans after it is written, so that its pages
are reused. The index's runs must stay: at 120 million keys a date, one new key in 1,100 matches a
fingerprint and makes `Admission` read a block.

## A first batch of ten million

At 1,000,000 trades/s the heap grows by 2 GiB in the first seconds of load, and touching it cost acknowledgements up to 2.8 s
(`capacity.md`). Touching that much by default would break the 2 GiB limit of the association's replicas. So it is a setting,
`min_prefault_bytes`, which `kairn init` and `kairn bench` filled in for such a rate until release 0.5.0.

## Reusing the batch's buffers

The aim was no fresh page under a steady load, with no setting. The collecting batch now starts small, and moves into the buffers of the batch that has just settled,
so one large buffer serves where two alternated. The headroom thread and the key `prefault_bytes` are gone. At 40,000 trades/s a replica's resident size stayed at
740 to 741 MiB through six batches. The fixed 512 MiB stay: on separate 1-core machines, ack p99 was 140 to 183 ms without any prefaulting, against 91 to 120 (before the reuse).

`kairn bench --replicas 1 --replica-cores 8 --gateways 4 --rate 2000000 --batches 3`, three alternating runs on a quiet host:

| | ack p99, ms | finality p99, ms | peak resident, MiB | resident MiB every 10 s, in one run |
|---|---|---|---|---|
| headroom thread, and 4 GiB prefaulted | 95, 93, 112 | 2,624, 684, 653 | 6,776 to 7,553 | 5,404, 6,444, 6,757 |
| reuse, and 512 MiB prefaulted | 171, 578, 516 | 721, 772, 743 | 2,745 to 2,777 | 1,448, 2,602, 2,728, 2,744 |

**Wrong guess:** that the first batch could then do without prefaulting. It came from a comparison on separate machines, in which prefaulting had an ack p99 of 2,343 ms against 184.
Three later runs of 12 batches there, without it, had 481, 1,999 and 4,227 ms, nearly all from the first 13 s; one with 4 GiB had 194. The heap grows by 2 GiB or more in the first
batch, through huge-page faults of 4 ms or more on the stages' threads. So `min_prefault_bytes` was removed and then restored. **With the defaults, a cold start at this rate misses the target.**

Not built: following the accepted rate with `MADV_POPULATE_WRITE` on a freed range of the heap, from several threads. Unlike allocating and touching, it would not take the
free memory away from the stages meanwhile.

## Priorities

Three 1-core replicas with two gateways on a quiet host and a tmpfs; the four variants side by side, on eight cores each, in three rounds.

| variant | 100,000/s: ack p99, ms | finality p99, ms | a default at 80,000/s: ack p99, ms | finality p50, ms |
|---|---|---|---|---|
| as before | 102, 99, 101 | 280, 285, 288 | 96, 97, 91 | 355, 327, 300 |
| a close with a backlog at the usual priority | 93, 97, 100 | 273, 255, 258 | 90, 92, 95 | 328, 340, 314 |
| niceness 5, whatever the cores | 102, 110, 98 | 281, 283, 274 | 89, 96, 94 | 344, 317, 334 |
| no niceness | 101, 98, 105 | 283, 281, 313 | 99, 91, 98 | 351, 330, 322 |

No variant differs beyond the noise: the second row runs the first one's code at 100,000/s. The low-priority close, with its timer and its core-count branch, was removed. The niceness stays,
unproven either way. These replicas were about half idle, and 320 members shared five cores with the gateways, so the runs say nothing of a saturated core, which is what it is for.
