# Retry slices, in rules 1 to 3

## Problem

With the 30% dealer out for 60 batches at peak, 7 million trades are pending. Retrying them all would make each batch 18 times
larger. A retry must be bounded, keep each leg whole, vary, starve no trade, and drain the backlog within 15 batches once the dealer
funds. Holds and status queries must still find any trade by number.

## Choosing a slice

The first three options were rejected by reasoning, and not built.

| option | verdict |
|---|---|
| The oldest trades first | Trades that cannot settle are retried for ever, and the rest starve. |
| A queue by age | Splits legs: a purchase and the sale that funds it land in different slices. |
| Hash each leg | Legs stay whole, but a dealer's purchase from one member and its sale to another do not. |
| Hash each instrument into 4,096 buckets, and pass a cursor over them | Every leg, chain and cycle of an instrument stays together. Chosen. |

Each pass takes the buckets in another order. A bucket larger than a slice is split between legs, and such a leg by age. A leg that
grows faster than it is retried would hold the cursor for ever, so a split leg is cut off at the newest trade that existed when its
split began.

Slices are nearly full: in batches 56 to 64 of the run below, seven of nine held more than 990,000 of the 1,000,000 allowed, and the
smallest 523,450 (the next bucket was a very popular instrument).

The cost of this choice: while the backlog exceeds a slice, an ordinary member's rolled trade also waits for its bucket, about one
batch per million pending trades. Cash is not kept together, so a slice can need more cash than the whole backlog would.

## Storage

Storing trades by bucket would make a slice free to select, but it needs a sort by number for each batch and a second index for holds.
Instead trades stay in order of number, one segment per batch, with a two-byte tag each: the bucket and four flags. Selection scans only
the tags (14 MB for 7 million trades), and its output is already sorted. Totals per agreement are updated trade by trade.

We guessed that the scans would cost 1 ns a trade. The first version cost much more: matches are scattered, so each mispredicted a branch,
and ending a retry read the stored trades to compare numbers. Now a 64-bit mask is built per chunk, and the tag names the batch (two flags,
since at most two frozen batches are unsettled).

`ledger_cost --workload dealer-default --batches 64 --outage-batches 60`, one thread, the two versions side by side in one run on a heavily
shared 32-core EPYC. Batches 57 to 61: 1.4 million trades each, and a backlog of 6.7 to 7.2 million.

| version | `Freeze` | `CloseFunding` | `Settle` |
|---|--:|--:|--:|
| a branch per tag, numbers compared | 139 to 257 ms | 167 to 278 ms | 56 to 74 ms |
| masks, batch in the tag | 100 to 116 ms | 151 to 167 ms | 15 to 20 ms |

`CloseFunding` did not change; its difference is noise. The size of the backlog is not entirely free: selection is still linear in the tags,
and gathering a slice misses the cache more often in a larger backlog.

## Result

In a run of 76 batches with the first version (the slices are the same in both), the backlog peaked at 7,221,698 trades and the process at
0.9 GB. It drained in 8 batches, in each of which every new trade settled too. A snapshot with 4.3 million pending trades has 96 MB, and
took 0.3 s to write and 0.5 s to read.

## Slices in a long default (rules 3)

With the dealer out, each slice held a million trades of which nearly all were the dealer's, and could not settle. That had two costs. Another member's
rolled trade was retried only once in seven batches. And each close took 240 to 350 ms of a core that was already 55% busy, so some of the 59 batches
took more than 1 s. Its profile was flat: the largest line had 16 ms.

| Option | Result |
|---|---|
| Scheduling alone ([peak.md](peak.md#the-priority-of-settlement)) | batches with a full slice took 610 to 1,014 ms in a run of 22, and up to 1,267 ms in others |
| Smaller slices for everybody while a member is absent | not built: the other members' retries would be rarer still |
| An absent member's trades wait outside the batches, like a suspended one's | not built: a member without new trades is not waited for, so its answers could always be late and its trades could starve |
| All other trades, and a tenth of a slice of the absent members' (chosen) | 260 to 640 ms for those batches, in two runs of 60 on a quiet machine |

The rule applies only above `max_retry_trades`, so the slowest batches of a default are now the few in which the backlog approaches that limit. It changes
results, hence the new rules version.
The auditor checks the rule; the independent check verifies only the size of a slice.

The selection first read the parties of the whole backlog in each batch, and counted the tags twice. The tags have no bit left, so each segment now
caches a bit per trade until the set of absent members changes, and marking decrements the counts. These are the times of `begin_retry` in five
batches with 6.8 to 7.3 million trades waiting, in alternate runs of `ledger_cost --workload dealer-default --batches 64 --outage-batches 61` with a
temporary timer, on one core of a loaded machine. All six runs gave the same digest of events.

| Run | Before, ms | After, ms | Slowest batch of the default, before and after |
|--:|---|---|---|
| 1 | 48 to 65 | 31 to 34 | 121 and 81 |
| 2 | 38 to 51 | 30 to 34 | 100 and 78 |
| 3 | 31 to 39 | 20 to 22 | 92 and 50 |

The two changes were not timed apart. Two passes over the tags remain. Counts that every change of a tag maintains would remove one, but would
add an invariant to six functions for a step that runs once per batch, ahead of `Freeze`.
