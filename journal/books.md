# The member's books under rules 6

## Problem

The books of 0.6.0 could not read rules 6, and had four faults of their own:

- A lookup by id scanned the backlog under the lock that a verification needs (F365), and so did a projection. A trade that settled after a long wait was not found (F308).
- A batch could lack the backlog, so the books kept the covers of several batches and a record of which had tried which trade. That took 700 lines, and caused F220, F252, F271, F278, F285 and F322.
- One reason was computed for all purchases, and one for all sales. A purchase that lacked only an authorisation was `own_cash` beside an undeliverable sale.
- Replicas refused a checkpoint above 64 MiB, which is about a million waiting trades.

## Design

| Part | Decision |
|---|---|
| Calls | The net of the accepted trades is kept as they arrive. A call adds `retried` and subtracts `withdrawn`. Its form tells rules 6 from rules 4 and 5, because a member that was admitted after the activation has no event that names the rules. |
| Statements | The settled net is the accepted net, less the new trades that rolled, plus the earlier ones that settled. One formula serves all rules. |
| The activation | Nothing is converted. A hold of rules 1 to 5 counts as one of version 0, and the carried flags are no longer read. |
| Instruction records | The books apply the member's own commands to the same `InstructionRecord` as the ledger. A row's hold or dispute waits for its event, because the ledger ignores it for a trade that a close has selected. |
| Versioned caps | A revocation sets the cap to 0, unless an increase has a later version. Only then do the books trust the receipt's amount. A copy of the ledger's list of increases would have cost a map entry for each capped instrument. |
| Index by key | One table for each unsettled batch, which is dropped whole, and one for the backlog. A single table would remove each settled trade on the path to finality. One for each batch of the backlog would make a lookup probe thousands. |
| Late trades | A trade that waited until its date had at most one more day in the ledger's index is kept for a retention window. Keeping every trade for a window after its finality would keep all backdated trades of five days in memory. |
| Optional terms | They follow the id in a table's bytes, marked by a bit of what was a boolean. Plain trades and stored statements keep their encoding. |
| Stored formats | The checkpoint has format 3, and `legacy/checkpoint.rs` converts format 2. A statement's record replaces an `Option` by an enum with the same first two variants: a trailing field would misread the files that hold several records. |
| Scans | Shortfalls and projections read a snapshot that shares the tables, without the lock. |
| Copies of the checkpoint | A replica allows 64 MiB, and 256 bytes for each waiting or parked trade. A flat 1 GiB would let members without a backlog fill its disk. |

### Reasons and shortfalls

Every close tries the whole backlog, so the cover that the last close left explains every waiting trade. A trade's reason compares its own debit with that cover, in constant time. The statement's record
stores the reasons that differ from the certified ones, for the `settled` event and the daily statement. `kairn verify` accepts only the replacement of one own shortage by another.

`close.md` planned a shortfall that counts no receipt, and `kairn-netting` had that function. For a purchase of 100 with a resale for 90, it asks for 100 and the security, where 10 settles both, and
`test_deposit_during_overlap.py` promises 10. So the books keep the net, and the test for a covered chain that failed. Only trades that were eligible at the last freeze count in that test, since the close tried no others.

Using the present balances instead of the last close's was rejected. A deposit would make a chain look covered and failed, and so raise the shortfall.

With a daily limit, the policy authorises at most `gross_cash`. That now has the waiting purchases and those of earlier open batches. Without the latter, a purchase that rolled into an overlapping batch would lack an authorisation that
the node itself had withheld. The price is that two open batches count the first one's purchases twice against the limit.

### Waiting trades in a call's positions

A call of rules 6 omits the waiting trades, which the API of 0.6.0 included. A back office that authorised a call's net debit therefore never funded a rolled purchase. The API now adds them.

| Option | Result |
|---|---|
| Scan the backlog when a call is read | Rejected: the books cannot give a settled batch's backlog and holds, so an event would depend on when it is read. |
| Scan it for every batch | Rejected: by the shortfalls' scan, about 0.27 s a batch with 3 million waiting. |
| Use the backlog after the previous batch's statement | Rejected: the event of an overlapping batch would wait for that statement, and block the stream. |
| Keep the net of the trades that rolled for cover, and subtract the parked and rejoining ones | Chosen. The freeze only shares the backlog and the account. The subtraction runs at the first read, or after the statement is verified. |

The subtraction reads each waiting trade's state, and its terms only while a party is unavailable or if it precedes the activation. The statement's record stores the net as a difference, like the carried
net of rules 5. The checkpoint keeps the net of an overlapping batch, whose call a restart reads with a later backlog. Two open batches both count a waiting trade, since either can settle it.

## Defects that the tests found

`tests/books/rules_6.rs` runs random histories on the real ledger, restarts the books at random, and compares each member's own record with what the ledger tells its counterparty.

| Defect | Fix |
|---|---|
| A submitter's repeated cancellation completed that of a trade that had become unmatched, without a notice. The counterparty's books would have refused the statement for good. | The ledger and the audit send the notice. |
| A release that a hold of rules 5 had superseded lifted that hold in the books, which lack its version. | A superseded release applies only if the trade stays held. |
| By reading: a restart reads a call again whose joined trade an earlier batch has since cancelled. | The checkpoint keeps such trades until that call's batch has settled. |

## Measurements

`cargo run --release -p kairn-books --example books_benchmark`, without LTO, with the system allocator. A real ledger writes the stream of a dealer with 120,000 matched trades a batch, 60,000 funded instruments and 319 counterparties.
The books use one core. Each run had its own two cores of a 32-core EPYC VM, whose load average was over 100. The times are in ms, as the median and the maximum of 20 to 25 batches, from the worse of two runs. *Verified* is when the
statement has passed every check, and *booked* when the API shows it.

| Batch | Trades and matches | Call | Verified | Booked |
|---|--:|--:|--:|--:|
| funded | 113 / 194 | 4.8 / 5.3 | 6.7 / 12 | 7.3 / 13 |
| every trade fails, up to 3 million waiting | 113 / 132 | 2.3 / 2.6 | 8.7 / 12 | 67 / 134 |
| 3 million waiting, 3% fail, 3% are cured | 83 / 106 | 4.2 / 5.3 | 11 / 13 | 19 / 25 |
| the same with 500,000 holds, and 10 more in each batch (one run) | 135 / 174 | 3.9 / 5.5 | 13 / 20 | 22 / 177 |
| all 3 million settle (one batch) | 88 | 4.1 | 231 | 285 |

That is over a million trades a second. With 3 million waiting, the slowest of 100,000 lookups took 81 µs, the shortfalls 0.27 s and a projection 1.1 s. The checkpoint has 196 MB, is encoded in 0.2 s off the path, and restored in 0.8 s.

The first version booked a failing batch in 217 ms, and with the holds the whole backlog in 2,286 ms. Three changes, measured together, gave 67 and 662: no sets for an instrument with trades of one side, hashing 256 keys before
their cache misses, and rebuilding the index when most of it is removed.

## Limits

- A batch in which 3 million trades settle misses 250 ms by the books alone, at 75 ns a trade.
- The index doubles in one step, which is the 134 ms. The first instruction after a freeze or a statement copies the maps of instructions: about 50 ms for 500,000.
- No event names the members that have not reported rules 6. For a counterparty above every member in its agreements, a new trade shows `suspended` only if a statement gave it that reason.
- A daily statement gives a pending trade the reason of the last statement that listed it, which a later deposit can outdate.
- A converted checkpoint has no cover, so the node shows no shortfall until the next statement. It also lacks the revoked agreements.
