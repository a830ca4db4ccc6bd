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
acknowledgements.

## Choice

The binary tells mimalloc never to purge. Resident memory is then the high-water mark, which is what an
operator must provide anyway. A replica touches 32 bytes per (member, asset), up to `prefault_bytes`, on a
low-priority thread: a test network of four members touches nothing, and the association's gets 512 MiB.

Not done: the page cache also needs fresh pages, for 150 MB/s of writes at 1,000,000 trades/s.
Dropping history from it after each sync would recycle them.
