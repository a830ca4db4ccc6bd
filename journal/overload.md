# Overload of market traffic

## Problem

On separate machines at twice the capacity, the dealer's books fell 30 s behind while its cores were mostly idle, four batches settled nothing, and light members' ack p99 was 38 s
([the runs](market-rules-6.md#target-b-first-runs)).

All figures below are from one 32-core host, with builds without LTO and data on tmpfs. Each process had pinned cores, but compilers kept the load average between 40 and 120, so only large differences count.
The host's kernel has no netem, so no run had a real round trip.

## The dealer's node

`market` at 1,000,000/s with 24 members, one replica on five or six cores, and the dealer in a process of its own. A temporary trace divided the time of the task that reads its events.

The first guess was the transport: a page at a time, a fixed window, or the replica's budget for reads from disk. It was wrong. From the second second on, that task waited for pages for under 1% of the time.
It applied them for 96%, on one thread, at 13 to 20 MB/s of the 25 that arrived. That is why seven of eight cores were idle.

| Cause | Evidence | Change |
|---|---|---|
| Each match searched its batch's rows exponentially from the first, which missed the cache at most steps. The books' benchmark has 120,000 rows and matches in order, and hid it. | 49% of the samples in `apply_page` | A list of 4-byte keys, searched from its end. A match reads its row only if the state can change. |
| Each batch grew its tables from nothing, into fresh pages. | 26% | They start at the previous batch's size. |
| An insertion into the key index missed the cache, and the next atomic operation waited for it. | 7% | 64 insertions at a time. |
| Readers kept the books' lock while a blocking thread woke up: each hold, and the lookup of waiting rows, 16,384 at a time. | 20 to 40% of the task's time, after the changes above | Up to 2,048 lookups run inline, with their keys hashed before. A row with a match number needs none. |
| Nothing limited a node's own rows to the speed of its books. Release 0.6.0 had such a limit, and the new outbox lost it. | `member_that_submits_faster_than_it_books_is_not_excluded` | See below. |

The first three changes were measured together. `apply_page` took about 2.9 µs of processor time a trade before, and 1.4 after. The dealer missed the first call before, and answered it after.

**The limit on unbooked rows** (`kairn-outbox/src/books_window.rs`) is what the books apply in a third of the time until the next call must be answered: 0.7 s at the close, and 4 s just after it.
A limit on the age of the oldest unbooked group was rejected by reasoning. It takes a replica's close for the node's own lag, and a drained outbox is answered long before that age shows. A constant
half second would stop a healthy dealer after each statement, when the lag is harmless.
