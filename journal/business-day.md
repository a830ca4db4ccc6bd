# The business day

[rules-6.md](rules-6.md) has the outline. This entry has the exact rules, from which the ledger and the auditor are written separately, and then the options and measurements.
A network without a calendar, optional terms and splits has the same streams as before, except for one byte in each result.

## Rows

A row with terms gets the first result that applies. The new steps are in bold.

1. `InvalidTradeId`, `DateOutsideWindow`, `UnknownMember`, `SelfTrade`.
2. By kind:
   - `dvp`: `UnknownInstrument`, `InvalidQuantity`, `InvalidAmount`.
   - **`free`**: `UnknownInstrument`, `InvalidQuantity`, and **`AmountNotAllowed`** unless the amount is 0.
   - **`payment`**: **`SecuritiesNotAllowed`** unless the instrument is cash and the quantity is 0, then `InvalidAmount`. The buyer pays.
3. **`InvalidSettlementDate`** unless the settlement date is absent, or 0 to `MAX_SETTLEMENT_DAYS` after the trade date.
4. A duplicate or a conflict, if the submitter has a trade with the id. **All four optional terms must be equal**; an absent date differs from every date.
5. The rules of a new trade, and then the deferrals.
6. **`UnknownPredecessor`** unless `after` is absent, or names a trade that has the same two parties in either role, a trade date from the retention floor on, and a batch that collected
   under rules 6. It follows the deferrals, so that a deferred predecessor does not cause a final rejection. A predecessor is always older, so no cycle can form.
   After a loss of data it makes the id need a match, as `NoAgreement` does.

A free delivery that the buyer submits, and a payment that the seller submits, are **unmatched under any agreement**. The agreement must still exist.

| Digest | With optional terms |
|---|---|
| terms digest, match digest | `Trade::compute_terms_digest` and `compute_match_digest`, given the terms. A child has the terms digest of its *root*, the submitted trade from which it descends. |
| a statement's `trades_digest` | `BlockHasher::add_optional_terms` follows `add_trade`. `add_split` takes the position of the two children, for both parties. |
| a result | `business_day`, which is `None` without a calendar |

## Time

The state is the *confirmed time*, the *due date*, and with a calendar its days, its *date*, and whether the first day is *in progress*. The confirmed time starts as the ledger's clock before the first `Freeze` of rules 6, and the
due date as 0.

- `ConfirmTime` sets the confirmed time. `SetSchedule`, under rules 6, raises it to `first_close_ms`.
- A `Freeze` with the time t is *confirmed* if t is at most the confirmed time plus `max_clock_step_ms`. The confirmed time then becomes t. Otherwise it stays.
- **Without a calendar** every batch is open, and a confirmed `Freeze` raises the due date to the UTC date of t.

**With a calendar**, the first row that applies decides the batch's `BusinessDay`:

| A day is in progress | Condition | Batch | Effect |
|---|---|---|---|
| yes | t is before its cut-off | its date, open | |
| yes | not confirmed | its date, closed | |
| yes | otherwise | its date, last; open if t is before the cut-off plus `batch_interval_ms` plus 60 s | The day is removed, and the date becomes the next date. |
| no | not confirmed | the date, closed | |
| no | after the days whose cut-off is at most t are removed, the first one's opening is at most t | its date, open | The day is in progress. The date becomes its date, and the due date rises to it. |
| no | otherwise | the date, closed | First the date rises to the UTC date of t. |

`SetCalendar` is rejected as `Invalid` unless `validate_calendar` accepts it. For a network's first calendar, the date is the later of the due date and the UTC date of the ledger's clock. The command is also rejected if a day is before the date and has a cut-off after the
confirmed time. Days before the date are ignored, and the others replace the calendar's. A day in progress stays, and takes the cut-off of the listed day with its date, if there is one. An empty list removes the days that have not opened, and the calendar itself at the first confirmed `Freeze` with no day in progress whose UTC date has reached the calendar's date. `SetCalendar` and
`ConfirmTime` are each ordered by their sequences, as `SetSchedule` is.

With a calendar, each member gets `BatchDated` before its `FundingCalled`. The network is *closed* from the `Freeze` of a closed or last batch until the `Freeze` of an open one.

## Eligibility

The first cause that applies parks a trade: `Split`, cancelled, held, unmatched, **`NotDue`** (its settlement date is after the due date), **`AwaitsPredecessor`**, a party is unavailable, **`NetworkClosed`**.
As before, the batch that accepted a trade omits it from its call and lists it once, with the last cause that parked it before `CloseFunding`. A later batch that it joins has it in `retried`.

- `NetworkClosed` only keeps a trade from *joining* a batch. A trade of a frozen batch or of the backlog stays there.
- At the `Freeze` of an open batch, the due date moves first. Each trade that waited for its date or for the opening is then evaluated again, and joins that batch or gets another cause.
- At the `Freeze` of a closed batch, the trades that had joined it are parked with `NetworkClosed`. They have no age from it.
- A change of availability does not evaluate a trade that waits for its date, its predecessor or the opening.
- **A closed batch** has calls without positions, and with a `worst_case_cash` of 0. No member is awaited or becomes absent. Its close does not read the backlog, so nothing settles, nobody is excluded, and every count but `cancelled_count` and
  `backlog_count` is 0. Statements list cancellations and the batch's own trades as usual.

## `after`

- The *successor* is parked while its predecessor is pending. At the `Settle` that makes the predecessor final, it is evaluated again, and so joins the batch that is then collecting.
- When the predecessor's cancellation is complete, so is the successor's, and so on down the chain. A successor of a trade that is already cancelled is accepted and cancelled in one step.
- Each such trade gives `CancelledWithPredecessor` to the buyer and then to the seller. The events of one cause ascend by number. They follow that instruction's own notices, or for a new trade its hold notices.
- If the predecessor was split, the successor waits until every descendant has settled, and is cancelled if any is. The children of a successor are successors too.

## Splits

A `SplitTrades` that is not rejected takes two numbers of the collecting batch for each item, in order. The numbers of a rejected item belong to no trade. The command is `Invalid` if it has more than `MAX_COMMAND_ITEMS` items, or if the batch
would then have `MAX_BATCH_TRADES` numbers or more. `SplitRejection` lists an item's checks in order. A cancelled trade is `NotPending`, and a split one is `AlreadySplit` while a descendant is pending.

- The parent leaves every unsettled batch and the backlog, as with a hold. The first statement whose batch is later than the parent's, and not earlier than the children's, lists it in `cancelled`. It counts in `cancelled_count`.
- The children are trades that the collecting batch accepted, with the parent's submitter, age, optional terms and instruction records. Each is evaluated at once. `TradeSplit` goes to the buyer and then to the seller, after the command's record.
- A child's id is the root's id, `·` and its `part`. It is addressed by number, and can be split again.
- The parent frees nothing of its agreement's limit. Each child frees its own amount.
- An instruction that names a split trade applies to each pending descendant that is not split, in ascending order. Each gives its usual notices, and then `ChildInstructed` to the signer. The outcome is the first of `Applied`, `Cancelled`,
  `Superseded`, `NotDisputable`, `Reserved` and `NotPending` that any of them had, with the number that was named. A row's hold or dispute gives no `IdHoldApplied` or `ConflictHeld` then.
- A replica's `Query::Trade` calls a root pending until its last descendant is final, and then cancelled, as its statement does. The member's books, which overrule it, say `split`.
- `RequireMatch` of a split trade applies to the same descendants, and a repeat of the root matches them.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The date of a closed batch | The earliest date that can still open. A Saturday has a statement, with its deposits. | The next business date. A calendar that omits a week by mistake would move the date past that week for good. |
| The last batch | The first that freezes at or after the cut-off, so every trade that was eligible by then is tried. | The last scheduled close before it. After an outage, no batch would be the last. |
| A clock jump | It stops openings and ends of days, and ends by itself if the clocks return. | Following the ledger's clock, which catches up an hour with each batch, and so opens tomorrow four minutes after a jump. |
| A jump without a calendar | It stops the due date too. The warning appears only while a trade waits for that. | Ignoring jumps while no trade is dated. The next dated trade would be due at once. |
| How a split parent leaves | Through `cancelled`, so that the backlog's checksum needs no new rule. | A new list in every statement. |

## The opening

Trades that wait for their date are appended to pages, one list for each date. No batch reads them, and a snapshot writes only the pages that changed. Parking them with the other trades would have meant inserts in the middle of a sorted map.
They are netted at the opening's `Freeze`, not on arrival. That saves a table of positions for each future date, but `Freeze` grows with the number of trades that are due.

**The target is missed.** On five replicas of 8 cores, 25 million trades were final in 5.14 s against a target of 5 s, and acknowledgements had a gap of 962 ms against 250 ms ([market-capacity.md](market-capacity.md)).
While they waited, batches were final in 66 to 197 ms, and a snapshot wrote 13.3 MB. That run preceded f3407e94 and 72c26152, which should shorten the `Freeze` and the gap. It has not been repeated.

In the ledger alone, a waiting trade takes 36 to 41 resident bytes, without the index of trade ids. The table has every run of
`ledger_cost --workload market --rate 250000 --batches 10 --threads 8 --no-books --opening` on 8 pinned cores of a busy host, without LTO. Each settled 24,049,748 of 25 million trades, with the same events.

| Build | `Freeze`, ms | The close, ms | `Settle`, ms |
|---|---|---|---|
| Each task collects its trades, which are then merged | 2,009 and 2,014 | 1,713 and 2,208 | 347 and 368 |
| Each trade is written once (f3407e94) | 1,406, 578 and 1,816 | 1,412, 1,244 and 2,103 | 228, 28 and 349 |

The spread is too wide to give a ratio; page faults on fresh memory are the likely cause. The second build also has a faster close from another change.

## The independent check

The auditor's side was written from the rules above, before the ledger's existed. The two then agreed on 2,500 seeded histories with clock jumps, restores and activations, after three changes of the rules themselves: a free
delivery or a payment may reach a member that stays out of the close; a first calendar starts no earlier than the due date; and `UnknownPredecessor` during a recovery makes the id need a match.

| Finding | Found by | Result |
|---|---|---|
| An unmatched successor that its predecessor cancelled stayed in the table of unmatched trades. A match by number got `Duplicate`, and the auditor expected a deferral. | 4 of 200 simulation seeds | The answer is right, and the auditor now expects it. |
| For the same reason, a replica reported that trade as pending for ten minutes. | Reading, after the above | Fixed in the replica. |
| `GET /v1/trade` reported a split trade as cancelled once its own record had expired, although every child had settled. | The week test | Reported to the member node. |
| With `after`, the first submitter can choose both inputs of a 63-bit digest, so about 2^32 hashes find two predecessors whose rows match each other. | Reading; not reproduced | A successor is now matched by its whole terms. |

No run opened a day early, settled a split twice, debited a party without its own submission, or settled a successor first. The simulation detects a planted defect of each kind within nine seeds.

The auditor keeps no id of a settled trade in memory, so an `after` that names one is a claim, which is verified with the other claims about its date's ids.

A scenario has no clock of its own in `simulate`. Its `opening_ms` therefore becomes a calendar whose second day opens on the first day's UTC date, which `validate_calendar` allows for one day only.
The `mixed` and `opening` workloads use the same calendar. The week test moves real clocks instead, with `faketime`. It first confirmed each jump at once, and failed: a `Freeze` with the leader's earlier estimate came after
`ConfirmTime`, and took the confirmed time back. It now waits for `time_unconfirmed`, as an operator would.
