# Stored format 3

## Problem

Format 2 packs only the groups of rules 1 to 5. Under rules 6 a replica stored the right streams, but as plain events: 156 bytes of history and 97 of log for a `market` trade, against a budget of 100 for everything.
A match that repeats the terms read a file of the index. Each snapshot wrote every waiting trade again, and stopped `Settlement` for 9 to 12 ms with 10 million of them.

The figures are from a 32-core host with a load average of 50 to 140, on cores that nothing else was pinned to. Byte counts are exact. Times vary by a third between runs, so only large differences count.

## When it starts

Release 0.6.0 must read all that a replica writes before the activation, and must not touch a directory after it.

| Option | Result |
|---|---|
| Let the contents decide: a record with a group of rules 6 gets the new packing | Rejected by reasoning. Any member can put such a group into the log under rules 5, and 0.6.0 would take the record for a corrupt one. History can do this, because only an applied group counts there. |
| Raise the version of `owner` when the rules become active, and then switch the log | Chosen. The real 0.6.0 then stops with `owner has format version 3, which this release cannot read`. |

A restored directory has no `owner` until its first start. There 0.6.0 should stop at the snapshot's format or at the rules; that was not run.

## History and the log

`measure_market DIRECTORY 1000000 DELAY packed` generates 2 million trades of 320 members, with both submissions, and checks every stream that it reads back. A second submission is a match by number if it lags by more than
`DELAY` ms: 31% of them at 150, and 88% at 25. It has no calls or statements.

| Bytes a trade, each step added to those above | History, 150 | History, 25 | Log, 150 | Log, 25 |
|---|--:|--:|--:|--:|
| plain events, and no packing | 149.6 | | 98.8 | 74.2 |
| the log's runs of format 2 | | | 97.1 | 73.9 |
| tables, with references for repeated rows | 56.0 | 61.1 | | |
| a prefix that only some ids have; the log's new rows | 49.7 | 54.8 | 63.1 | 50.4 |
| a notice of each match to the second party too, and notices as distances (plain: 155.7 and 134.9) | **48.5** | **53.6** | | |

| ns a trade at 150, three alternating runs | `Settlement` appends | history's thread | live reads | reading a chunk | the log's thread |
|---|--:|--:|--:|--:|--:|
| plain | 300-343 | 602-636 | 103-116 | 141-172 | 168-182 |
| format 3 | 299-324 | 694-767 | 223-243 | 1,185-1,307 | 194-251 |
| format 3, at 25 | 242-299 | 484-502 | 149-185 | 1,089-1,145 | 138-169 |

So the packing saves 140 bytes, and costs about 250 ns more. An audit reads eight times slower than from plain blocks; format 2 took 770 to 820 ns on another machine.

- **A repeated row refers to the trade that its member received.** That trade is in the same stream, so a reader needs no other member's tiles. The writer compares the bytes, because the ledger compares only hashes.
- **References reach back four tables.** At a million trades a second a table covers about 60 ms, and most repeats lag by more. Tables of 32 MiB were rejected by estimate: three in ten repeats would still cross a boundary, and each page of the dealer would scan four times as much.
- **A row's variant** is an index into the band's distinct combinations of the prefix flag, the unmatched flag and the optional terms. It takes no bit if there is one. With more than 2^16 combinations of date and variant, the spans are written as plain blocks.
- **A match by number keeps its digest,** 8 bytes. Deriving it would cost two hashes at each read, and would tie the stored format to them. That is why history is larger at 25 ms.
- **The log** cannot use format 2's runs: they end at each match and each change of length. It also keeps a table of the record's 20-character prefixes, since a group mixes ids of several issuers.

Wrong guesses:

- I expected a repeated row to cost less than packing it again. Finding and comparing it took over 40% of the thread's time, in cache misses. A direct table from number to row, measured together with the notices, took the thread from 839 to 737 ns.
- I expected one prefix for each member to be enough, as in format 2. With half the ids random, no group has a common prefix.

At 40,000 trades/s most groups have one or two rows, and history takes 112 bytes a trade and the log 114. Signatures are most of that.

## What stands in the way of 100 bytes and 3 µs

Both are **missed**. With the index's 25 bytes, the sum is 129 to 137 bytes before calls, statements and snapshots. One replica on 2 cores ran `bench --workload market --rate 200000 --batches 3` once, in overload. For 6 million trades it wrote 71 bytes
a trade of history, with the provisioning and five batches' calls and statements, and 24 of states and pages. Of its CPU time, history's thread had 9.8%, the log's 4.0%, the index's 2.3%, snapshots 1.4% and the retention below 0.9%.

An id of `market` has 22 bytes of entropy on average. It is still stored once in history, once or twice in the log, and as 91 bits of a hash in the index. Going further means one of these, and none was built:

| Option | Saves, by estimate | Cost |
|---|--:|---|
| The index keeps a fingerprint and a reference into history | 15 bytes | Each duplicate reads a tile, and the index depends on chunks that may be archived. |
| The log refers to rows of earlier records | up to 20 bytes | A record is no longer readable alone, so a purge, a truncation and recovery all change. |
| The log is the history | 45 bytes, and history's thread | A member's read touches the whole log ([history-layout.md](history-layout.md)). |

Gateways send a group's bytes as they are signed. Their bundles have no packing in any format.

## Expected matches in the index

| Option | Result |
|---|---|
| Filter a memtable on the thread of `Admission` when it is full | Rejected by estimate: 80 ns a trade on the busiest thread, and the newest fifth of the memtable is about to be matched anyway. |
| Let the index's writer ask `Admission` | Rejected: an insertion can wait for that writer while it holds the lock of `Admission`. |
| A run keeps its whole memtable, and another worker filters it at ages that double | Chosen. The locator already names the run, so a new key pays nothing. |

`measure_storage DIRECTORY index 1 24`, once: a duplicate took 4,843 ns from the page cache, and an expected match 535 ns, with no read. Loading the expected tenth of 24 million records took 3.6 s of one thread.
A replica loads four runs a second, so a restart at 40,000 trades/s is warm after about 12 s, and one at a million after minutes.

The worker took 0.3 µs a trade on separate machines under overload, where most matches are late and each filter copied nearly all entries. A young run is now filtered only if that frees half of it. That change was not measured.

## Snapshots

A probe in `kairn replay --workload market` took a snapshot around each batch, and wrote every second one to memory. Each column is one run; the second also has other changes of the close.

| | Before | After |
|---|--:|--:|
| **10 million waiting, 2 cores** | | |
| `Settlement` stops, just after `Settle` | 8.9-12.3 ms | 2.9-3.1 ms |
| with 400,000 trades collecting, or frozen | 12.4-22.6 ms | 4.6-6.8 ms |
| `Admission` stops | 0.1 ms | 0.1 ms |
| bytes of a snapshot | 177-180 MB | 13-15 MB, and 2.1-2.4 MB of new pages |
| encoding it | 267-357 ms | 62-64 ms; 384 ms for the first |
| loading it | 2.3-3.4 s | 2.9-4.6 s, with the pages' hashes |
| **2 million collecting, 4 cores:** `Settlement` stops | 29 and 274 ms | 8 and 56 ms |
| the same, frozen | 28 and 37 ms | 13 and 30 ms |

The first row's gain is from packing the blockers in an order that is vectorised. The gain with a collecting batch is from copying its 32-byte records by shard, in parallel. At a million trades a second, a second or two of trades
are collecting at `Settle`, so the stop is still 10 ms or more. Removing it needs a collector of shared chunks, which `Freeze` would have to concatenate.

**Loading is not faster.** It rebuilds the queues of every waiting trade. A restart gains only because a snapshot is due once the log exceeds the bytes that the last one wrote, so less log follows it. A restart was not timed.

| Option for the files | Result |
|---|---|
| Fixed groups of pages, which all replicas share | Rejected by reasoning: one changed page rewrites its group. |
| The state has each page's digest, and each replica divides the pages into files | Chosen. The files are listed beside the index's, so downloads, the scrub, backups and restores needed no change. |

A page is recognised by its address: a change moves it while a weak reference lives. So an unchanged page is not even encoded, and no type needs a version. A file that is mostly unused, or damaged, is simply not offered to the next snapshot,
which writes its pages from memory.

## The index's format 1

Its writer is gone. A comment said that the format was part of the snapshot's digest, but that covers only the index's checksums. A date of format 1 is rewritten at its next insertion, which blocks `Admission` once.
