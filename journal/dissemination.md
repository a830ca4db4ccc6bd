# Who sends an entry's bytes

All runs: five 8-core virtual machines for the replicas, the dealer on a sixth, and 319 members on forty
1-core machines with their outboxes on disk; 1,050,000 trades/s offered for three or four batches.

## Problem

`capacity.md` had concluded that the leader's network allowed 2,050,000 trades/s, and that relay was not
needed. That used the mean rate, and it was wrong for latency. A tenth of the workload's 100 ms slots are
bursts, in which the log grows by about 60 MB/s, and the leader sends that four times.

A plain TCP test between the same machines, with nothing else running, showed the limit:

| Senders | Offered to each receiver | Delivered | Latency p50 | p99 |
|---|--:|--:|--:|--:|
| one, to four | 33 MB/s | 33 | 2 to 6 ms | 10 to 48 ms |
| one, to four | 60 MB/s | 46 to 58 | 70 to 450 ms | 186 to 785 ms |
| all five, to each other | 60 MB/s | 60 | 1 to 5 ms | 4 to 31 ms |
| all five, to each other | 120 MB/s | 112 to 120 | 2 to 12 ms | 155 to 917 ms |

## Options

| Option | The leader sends | Verdict |
|---|--:|---|
| The leader sends every entry to every follower | 4 copies | Kept for low rates, where packets cost more than bytes. |
| Two followers relay to the other two | 2 copies | Not built. A slow relay delays the follower behind it too. |
| Each follower relays a stripe of each entry | 1 copy | Not built. Every entry would wait for the slowest follower. |
| Followers send what they forward to each other, and appends refer to it | almost nothing | Chosen. The commands already arrive spread over the followers. |
| The same, with only digests in the log | almost nothing | Not built. The commands would need their own durability and recovery. |

The choice changes only the wire. A follower rebuilds the entry, checks its digest, and then gives it to
Raft, so the log and the proofs of safety are as before. If a bundle is 8 ms late it reads that bundle from
the leader; several appends wait at once, so a broken link adds a constant delay. Any other failure ends the
append stream, and entries older than 250 ms are sent whole. Nobody spreads while a replica runs
release 0.1.0, for which [that fallback was too slow](review.md#the-third-review).

## Result

The same binary, with `spread_bytes_per_second` as the switch. Single runs, in this order:

| | Ack p50 / p99 | Finality p99 |
|---|--:|--:|
| spread | 30 / 108 ms | 1.5 s |
| the leader sends everything | 240 / 7,995 ms | 1.7 s |
| spread, forwarding every 2 ms | 29 / 144 ms | 1.6 s |

Two earlier runs without it gave 185 / 2,654 and 326 / 9,634 ms. In a later run with 18,886 entries, the
four followers read 157 bundles from the leader.

It costs a follower about 3,000 more packets a second each way, and 8 MiB of cache for each core. So it starts
at 2 MiB/s forwarded, which is about 250,000 trades/s in the network.
