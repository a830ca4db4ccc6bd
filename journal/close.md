# The close of rules 6

## Problem

The close of rules 5 takes 2 ms for a funded batch, 51 ms with 2 of 400,000 trades rolled, and 1 to 7.3 s with a lasting backlog. A batch
with no new trade took 5.9 s. A profile showed why: waiting trades leave their queues and return, five passes revise each other, each
revision rebuilds all transfers, and the set search is serial with a budget that ignores the batch's size.

## Design

The module is `kairn_netting::close`. It sees only *eligible* trades: matched, not held, due, and without a suspended party. A trade's *age*
is the batch in which it first became eligible. A *position* is a member and an asset, and its *slack* is its cover plus the net of the selected trades.

Two facts shape it.

1. **Securities decompose by instrument. Only cash couples them,** and cash has one position a member. So everything is split into 64 *shards*
   (`instrument % 64`, a constant of the rules). Shards are resolved in parallel as if cash were unlimited, and one serial step then repairs
   cash. That step reads only the trades of members that are short of cash.
2. **Every waiting trade has a *blocker*:** its buyer's cash or its seller's securities. After every close, the blocker's slack is less than the
   trade's debit. That one invariant is the proof that nothing payable rolled, the trade's true reason, and the rule for when to read it again.

| Step | Threads | Work |
|---|---|---|
| Cover | by shard | Read the cover of each position that a new trade sells from, or whose cover was reported as changed. |
| Exclusion | by member | At most 17 rounds on cash edges and on legs. A member's test stops at its first short position. |
| Cash queues | by member | Load the oldest trades that wait for a member's cash, up to its cover plus its receipts. |
| Securities | by shard | Load waiting deliveries in the same way. Drop deliveries of short positions, newest first. Search for cycles. |
| Cash | one | Drop purchases of short members by least damage, weighted by age. If that loses much more than the deficits, solve the flow. |
| Completion | one | Add whatever fits, from the positions whose slack rose. Put an older delivery in place of newer ones. |
| Transfers | by shard | Once. An asset whose nets equal those of the prepared close keeps its transfers. |

A close only reads the backlog. `Backlog::apply` then changes the trades that settled, rolled for the first time, or have another blocker.

### Rules

1. A trade between two members that are not excluded settles. Exclusion counts new and waiting trades, in at most 17 rounds.
2. No trade rolls that the remaining cover could pay for. If the work limit stops the search, the result says so, and the next close resumes it.
3. An excluded member *stays out* if it authorised nothing, or if readmission is off. No trade that debits it settles. A free delivery to it may.
4. **Order.** A delivery does not roll if it could settle in place of newer deliveries of the same position, with every position still covered.
5. **No starvation.** A trade is *overdue* once it has waited 6 batches, and *payable* if the cover alone, without any receipt, suffices for each of its two debits.
   An overdue payable trade settles if, in both positions, the cover also suffices for all older such trades, after the net debit of rule 1's trades. So newer trades
   never take the cover that it needs, and the oldest always goes first. Beyond that, a purchase's weight grows with its wait, so that receipts go to older purchases too.
6. A free delivery is ranked as if its value were the batch's mean amount.

### API

```rust
// The collecting thread. A trade with a later settlement date goes into a Collector for that date, which `append` moves at the opening.
collector.add(EligibleTrade { trade, age });                 // any order of numbers; an age above the batch's id means that id
collector.withdraw(&trade) -> Option<EligibleTrade>;         // also withdraw_member(member)
let batch: FrozenBatch = collector.freeze(batch_id, member_count, parallelism);
batch.group_positions(shard) -> ByMember<Position>;          // never changes
batch.withdraw(&trade) -> Option<EligibleTrade>;             // until CloseFunding; also withdraw_member
compute_cash_calls(&batch, &backlog, earlier_open_batches) -> Vec<CashCall>;   // net, worst case and gross purchases, by member

// The resolving thread owns the backlog and the frozen batches, and gets these calls in the order of the log.
backlog.get(number);  backlog.withdraw(number) -> Option<EligibleTrade>;  backlog.withdraw_member(member);
backlog.note_cover_change(member, instrument);               // a deposit, a withdrawal, or a cap that differs from the last close's
backlog.note_member_change(member);                          // all its instruments: it starts or stops answering
let funding = Funding { cover, is_authorised, is_readmission_enabled };
let prepared = close_batch(&batch, &backlog, &expected_funding, None, parallelism);        // optional, during funding
let close = close_batch(&batch, &backlog, &funding, Some(&prepared), parallelism);         // at CloseFunding
let close = adopt_decision(&batch, &backlog, &funding, &decision, parallelism)?;           // or this, on a replica that is behind
close.cash_transfers; close.shards[shard].{transfers, trade_changes, is_reused}; close.summaries; close.exclusions; close.counts;
close.to_decision();                                         // serialisable; its size follows the changes
backlog.apply(&batch, &close, parallelism);                  // after the signature, before the next of these calls

explain_rolls(trades, get_account) -> reasons and shortfalls // pure; for the member's node, queries and the projection
```

- Changes of cash, and the effect of a close's own transfers and draws on standing caps, need no note.
- Every close tries the whole backlog as the previous close left it. A batch no longer "carries" the backlog or not, so N+1 may freeze at any time. It closes after N has settled.
- A released trade, a split's child and a reinstated member's trade are added to the collecting batch with their old age. If a trade was withdrawn from a frozen batch, it never returns to that batch.
- The library forgets a withdrawn trade. The ledger keeps it, with the age that `withdraw` returns.
- A prepared close is the same function on guessed inputs. It is used only where its nets equal the final ones, so it cannot change a result.

### State to snapshot

| State | Form |
|---|---|
| A collector | Its trades (`iter`). Restore by adding them. A collector for a later date is best stored as the ledger's own append-only segments. |
| A frozen batch | Its trades, and which were withdrawn. Restore by collecting, freezing and withdrawing them. |
| The backlog | `snapshot()` is cheap and shares memory. It has pages of up to 1,024 trades of 32 bytes, each named by (shard, index, version), and a header with 2 bits a trade, the noted positions, the members that stayed out and the sweep's cursors. A page changes only when new trades are written to it, which needs a quarter of it to be free, unless it is a shard's last. Settling, withdrawing or reblocking a trade changes only the header. |

Queues, edges, totals and the caches of exclusion are rebuilt by `restore`. No budget counts anything that depends on their layout.

### Calls and statements

Both consist of a small header and one *part* per shard in which the member has something. A shard's thread writes the parts of all members, so no step regroups the
whole batch by member. The digest is `H(header, [(shard, H(part))])`.

| | Header | Part |
|---|---|---|
| Call | Batch; net cash of the new trades; worst case and gross purchases with the backlog; the count and checksum of the member's new trades | The non-zero frozen positions of the **new** trades, by asset |
| Statement | Batch; call digest; cash transfers; standing draws; whether it was excluded or stayed out; the backlog's count and checksum; a digest of its trade changes | The transfers, by asset |

- The backlog is in no frozen position. The member knows it from earlier statements, and keeps its nets as running totals. If an earlier batch is still open at `Freeze`, the worst case adds that batch's gross purchases.
- *Trade changes* are (number, `Settled` or `Blocked(Cash or Securities)`), for a new trade that rolled, a waiting trade that settled, and a waiting trade with another blocker. Any other new trade settled unless it was withdrawn,
  and any other waiting trade is as it was. The ledger must list the trades that were withdrawn between `Freeze` and `CloseFunding`, or the member must know them from its stream.
- The checksum is a wrapping sum over (number, blocker), so both sides update it from the changes. It detects errors of bookkeeping. The signed digests of the changes are what binds.
- A part holds no balance, so it does not depend on deposits. If `is_reused` is set, all parts of the shard and their digests are those of the prepared close. To let a member check its balances, put a linear checksum of them in the header: the nets update it without reading a balance.
- A statement has no reasons beyond the blocker, and no shortfalls. A shortfall changes with every deposit and receipt, so listing it would cost a line per blocked position in every batch. The member calls `explain_rolls` on its own books.

### What the auditor can check

Without repeating the search: the transfers are the net of the settled trades, with at most k - 1 for k positions; every debit is covered; exclusion, from its definition;
and rules 1, 3, 4 and 5. For rule 2 it checks that each blocker's slack is less than the debit, which needs only the least debit of each position that changed.
