# The business day at the member

[business-day.md](business-day.md) has the ledger's rules. This entry has what the member's node adds. The rejected options were rejected by reasoning, unless a figure is given.

## The problem

The ledger's events say as little as possible. No event names a trade's age, why it waits now, or a child's id. The node must derive those, keep a day of dated trades (7.5 million for the dealer of target J) at no cost
a batch, and write statements that verify offline.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where do dated trades wait? | In the backlog's tables, like any parked trade. A table caches whether it has a shortage or an unmatched trade, so the scans after each batch skip the others. | Lists by date, as in the ledger. Lookups, instructions, the checkpoint and the archive would each need a second path. |
| What does a coming date need? | The projection nets it in its scan. | A running net, which every hold, match and suspension would have to update. |
| Does a successor wait? | A lookup of its predecessor's id, when someone asks. | A map in the account, which each batch that adds a repo would copy. |
| A fail's age | Business dates that have opened, from a list of two entries a day. | Calendar days. A certificate would prove those, but a Friday fail would be three days old on Monday. |
| The fails of a cut-off | Computed once, at the last batch, and stored in its record. `verify` lists them as not certified. | Deriving them from the statement's reasons. Those date from the batch that accepted the trade, so a dated trade that was held later would be `not_due` for ever. |
| A child in the books | A row with its root's id and key, a link to its parent, and the root's size. | An id of its own. `after` and instructions name the root, and a release needs the root's terms. |
| Finding a final child | The books keep children and split trades for a retention window. | The ledger's index, which has no id of a child. |
| The order of linked rows | A request is sorted only if a successor precedes its predecessor. The scheduler holds a successor only behind an unsigned row of its predecessor. | Waiting for each predecessor's result: one round trip for every link of a chain. |
| The split policy | One split for each instrument and batch, for the balance that no sale can take whole. | Splitting for the whole balance. A first child that waits for the buyer's cash would cause a new split in every batch. |

## What failed

- `verify` compared lines by their binary encoding, which has no field names. With omitted fields, a `settlement_date` could be shown as an `after`. Hashing the JSON fixed that, and took 8% of a verification.
  Each line now hashes which fields it has.
- The policy first split only a trade whose reason was `own_securities`. If both parties are short, the reason can name the buyer, and nothing was split.
- The ledger reports a split trade as cancelled once its last descendant is final. When the node's record of the split had expired, a lookup repeated that. The week test found it. Each child's record now gives its root, and the archive decides after that.

## Measurements

`books_benchmark opening`, without LTO, on one core of a shared 32-core EPYC VM. It is one run, with 120,000 matched trades a batch and 7,560,000 dated ones, of which 5% fail. Times are in ms, as the median and the maximum.

| Batch | Trades and matches | Call | Verified | Booked |
|---|--:|--:|--:|--:|
| dated trades arrive | 61 / 99 | 3.9 / 7.9 | 5.4 / 11 | 24 / 225 |
| empty, while they wait | 0 / 0.5 | 0 / 0.1 | 0.1 / 0.1 | 0.1 / 0.1 |
| undated trades, while they wait | 44 / 73 | 2.0 / 3.1 | 5.6 / 8.2 | 13 / 32 |
| the cut-off | | 0.5 | 0.7 | 335 |
| closed | | 0 / 0 | 0 / 0.1 | 0.1 / 0.2 |
| the opening | | 259 | 396 | 803 |

The checkpoint has 533 MB. The list of fails took 448 ms, under the books' lock, and a projection 418 ms. Both decoded each row's optional terms, so a row now has a copy of its settlement date in what was padding.
In a second run, on unreserved cores, the fails then took 30 ms, the projection 115 ms and the cut-off 63 ms. A third gave 38, 161 and 81 ms. Their openings were slower: 214 and 221 ms for the call, 579 and 497 until verified,
and 1,212 and 1,027 until booked. That difference was not investigated.

Through the command line, with one replica and two members on that machine, and 2,250,000 dated trades (one run):

| Interface | Time | For each trade |
|---|--:|--:|
| `submit`, 500,000 plain trades | 0.53 s | 1.1 µs |
| `submit`, 2,000,000 dated trades | 2.3 s | 1.1 µs |
| `submit`, 500,000 legs of repos, each closing leg first | 1.6 s | 3.1 µs |
| `funding`, `fails`, `pending`, `split` | 67, 37, 17 and 23 ms | |
| `events` of the opening, 53 MiB | 1.1 s | 0.5 µs |
| `statement --json` of the opening's date, 896 MiB | 5.0 s | 2.2 µs |
| `verify` of it | 12.9 s | 5.7 µs |

`verify` is the slowest. About 42% of its time is `serde_json` reading the file byte by byte, as for plain trades. That is not fixed.

For 500,000 plain trades, in three alternating runs on four busy cores, `kairn submit` used 0.68 to 0.72 s of CPU, against 0.64 to 0.66 s before the business day. Its wall time, and those of `statement` and `verify`,
did not differ by more than the noise.

## Limits

- The ledger keeps an id for the retention window from its *trade* date. The books extend that only for a trade that settles in the window's last two days or later. So a T+1 trade is known for less than a window after its finality. Its repeat is then rejected, and never settles.
- That extension copies every such trade. With the default window of five days, an opening four or more days after its trade date, as after a long weekend, keeps the whole day in memory for five more days. This was not measured.
- A certificate covers a child's size and parent, but not its id, parties or ISIN, which `Settlement` lacks. `verify` checks those against the parent, and counts the children whose parent is not in the proof.
- Without a calendar, the books take the due date from a call's close. `DateNotDue` marks the calls that open no date ([F491](bugs/F491-due-date-after-clock-jump.md)).
- The opening's `funding_called` and `settled` events each list every trade's number, in one page.
