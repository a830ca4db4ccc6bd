# F441: a dated trade cannot be matched after the retention window, even before it is due

Status: fixed

A model testing a dealer's week from the manual found it. Nothing settled wrongly.

**Symptom.** A trade of the 11th is due on the 19th, under a matched agreement. On the 18th the counterparty submits equal terms, and is rejected: `trade_date is outside the retention window`.
A T+2 trade's id was also forgotten three days after it settled, instead of five.

**Cause.** The retention floor follows the trade date, and also applied to a row that names an accepted trade.

The sizes are computed for 25 million trades a day, of which a dealer has 30%, at 25 bytes an id in the index and 90 in the books.

| Option | Verdict |
|---|---|
| The index keeps every date that has a pending trade | It drops whole dates, so one trade of 1,100 days would keep 690 GB. |
| The books keep every dated trade for the window after its finality | 3.4 GB at the dealer, also in each checkpoint. |
| The index counts the window from settlement dates up to T+5. The books keep the longer trades, and those that end late | Chosen. The index has at most five more dates, and the books only exceptions. |

**Fix.** The *lookup floor* follows the settlement dates. Below it, the node finds the trade in its books, and matches it with `MatchTrades`, by its number and the digest of its terms.
`after` still needs the index, so it cannot name a trade below the lookup floor.

**Why the first test passed in 3 of 10 runs.** After moving the clocks, it waited for the node's `business_date`, which follows that node's own clock, and for two batches. The leader's estimate of the replicas' clocks lags, so both could still have the old date.
Of eight further runs, the one that passed had no batch of the new date yet, and each that failed had one. The first guess, a match by number from the table of unmatched trades, was wrong. The test now waits for a settled batch of the date.

**Test.** `tests/regressions/outbox/test_dated_trades_after_retention.py`.
