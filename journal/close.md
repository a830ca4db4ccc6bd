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
| Cash | by shard, then one | Drop purchases of short members by least damage, weighted by age: in parallel those that make nobody else short. |
| Gridlock | see `gridlock.md` | Only if the members that ran short have a third of the sales, and the removal is hopeless, takes long, or loses 0.25% more than the deficits. In the first two cases the flow is compared with the locked trades alone. |
| Completion | one | Add whatever fits, from the positions whose slack rose. Put an older delivery in place of newer ones. |
| Transfers | by shard | Once. A shard whose nets equal those of the prepared close keeps its transfers. |

A close only reads the backlog. `Backlog::apply` then changes the trades that settled, rolled for the first time, or have another blocker.

### Rules

1. A trade between two members that are not excluded settles. Exclusion counts new and waiting trades, in at most 17 rounds.
2. No trade rolls that the remaining cover could pay for. If the work limit stops the search, the result says so, and the next close resumes it.
3. An excluded member *stays out* if it authorised nothing, or if readmission is off. No trade that debits it settles. A free delivery to it may.
4. **Order.** A delivery does not roll if its buyer can pay, and it could settle in place of a newer delivery of the same position whose parties can do without that. It displaces no trade of rule 1 or 5.
5. **No starvation.** A trade is *overdue* once it has waited 6 batches, and *payable* if the cover alone, without any receipt, suffices for each of its two debits.
   An overdue payable trade settles if, in both positions, the cover also suffices for all older such trades, after the net debit of rule 1's trades. So newer trades
   never take the cover that it needs, and the oldest always goes first. Beyond that, a purchase's weight grows with its wait, so that receipts go to older purchases too.
6. A free delivery is ranked as if its value were the batch's mean amount.

### API

```rust
// The collecting thread. A trade with a later settlement date goes into a Collector for that date, which `append` moves at the opening.
collector.add(EligibleTrade { trade, age, is_submitted_by_buyer });   // any order of numbers; an age above the batch's id means that id
collector.withdraw(&trade) -> Option<EligibleTrade>;         // also withdraw_member(member)
let batch: FrozenBatch = collector.freeze(batch_id, member_count, parallelism);
batch.group_positions(shard) -> ByMember<Position>;          // never changes
batch.withdraw(&trade) -> Option<EligibleTrade>;             // until CloseFunding; also withdraw_member
compute_cash_calls(&batch, &backlog, earlier_open_batches) -> Vec<CashCall>;   // net, worst case and gross purchases, by member

// The resolving thread owns the backlog and the frozen batches, and gets these calls in the order of the log.
backlog.find_trade(number);  backlog.withdraw(number) -> Option<EligibleTrade>;  backlog.withdraw_member(member);
backlog.note_cover_change(member, instrument);               // a deposit, a withdrawal, or a cap that differs from the last close's
backlog.note_member_change(member);                          // all its instruments: it starts or stops answering
let funding = Funding { cover, is_authorised, is_readmission_enabled };
let prepared = close_covered_batch(&batch, &backlog, balances, parallelism);                   // optional, during funding; or:
batch.cache_covers(balances, parallelism);  batch.note_cover_change(member, asset);
backlog.move_recovered_trades(&mut batch, &funding, parallelism);                              // at CloseFunding, and then:
let close = close_batch(&batch, &backlog, &funding, prepared.as_ref(), parallelism, on_step);
let close = adopt_decision(&batch, &backlog, cover, decision, parallelism)?;                   // or this; no replica uses it yet
close.cash_transfers; close.shards[shard].{transfers, trade_changes, is_reused}; close.summaries; close.counts; close.iter_settled(..);
close.decision;                                              // with the exclusions; the signed digest must cover its encoding
backlog.apply(&batch, &close, parallelism);                  // after the signature, before the next of these calls
```

- Changes of cash, and the effect of a close's own transfers and draws on standing caps, need no note.
- Every close tries the whole backlog as the previous close left it. A batch no longer "carries" the backlog or not, so N+1 may freeze at any time. It closes after N has settled.
- A released trade, a split's child and a reinstated member's trade are added to the collecting batch with their old age. If a trade was withdrawn from a frozen batch, it never returns to that batch.
- The library forgets a withdrawn trade. The ledger keeps it, with the age that `withdraw` returns.
- `close_batch` uses the transfers of a prepared close only where its nets equal the final ones, so it cannot change a result.

### State to snapshot

| State | Form |
|---|---|
| A collector | Its trades (`iter`). Restore by adding them. A collector for a later date is best stored as the ledger's own append-only segments. |
| A frozen batch | Its trades, and which were withdrawn. Restore by collecting, freezing and withdrawing them. |
| The backlog | `snapshot()` is cheap and shares memory. It has pages of up to 1,024 trades of 32 bytes, each named by (shard, index, version), and a header with 2 bits a trade, the noted positions, the outage of each member that stays out and the sweep's cursors. A page changes only when new trades are written to it, which needs a quarter of it to be free, unless it is a shard's last. Settling, withdrawing or reblocking a trade changes only the header. |

Queues, edges, totals and the caches of exclusion are rebuilt by `restore`. No budget counts anything that depends on their layout.

### Calls and statements

This is the shape that the library is built for. `rules-6.md` says what the ledger sends. Both consist of a small header and one *part* per shard in which the member has something. A shard's thread writes the parts of all members, so no step regroups the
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

## Measurements of the first version

`cargo run --release -p kairn-netting --example evaluate -- batches --workload market --seed 301 [--legacy]`, without LTO, with the allocator options of `kairn` in `_RJEM_MALLOC_CONF`.
Seeds 1 and 2 were used for tuning. A close includes a stand-in for the statements, which reads the balances, encodes and hashes. Every trade is eligible at its first submission, and none is held.

No run had an idle machine. Each had its own cores of a 32-core EPYC VM, whose load average was 130 to 420. These ran one at a time, at the lower load, with seed 305:

| 400,000 new trades, 2 cores | Median, ms | Range |
|---|--:|--:|
| `market`, batches 4-9; 56-65; 176-185; 351-360 | 63; 67; 68; 80 | 43 to 102 over all 360 |
| `market` with 10 million waiting, 7 batches | 75 | 59 to 121 |
| `gridlock`, batches 6-12 | 308 | 270 to 352 |
| Nothing changed, with 1.7 and 10 million waiting | | 1.2 to 3.4 |

In batch 180, the 68 ms are 8 for cover, 1 for exclusion, 23 for securities, 15 for cash, 10 for transfers and 11 for the statements. Freezing takes 12 ms, and `apply` 34.

The comparisons with rules 5 ran three at a time, at the higher load, where equal work took two to four times as long. So did the other times below.

| 400,000 new trades, 2 cores | Rules 5, ms | Rules 6, ms | Settled value, rules 5 / 6 |
|---|--:|--:|--:|
| `market`, seeds 301, 302, 303: median of batches 6 to 12 (5 to 11 once) | 4,740; 4,110; 3,689 | 214; 143; 279 | 95.53 / 95.56; 94.91 / 94.95; 94.84 / 94.86 |
| `market`, batches 4-9, 56-65, 176-185, 241-250 | | 124; 214; 174; 232 | |
| `market`, seed 304, with no other run beside it: batches 4-9, 26-35, 56-65, 91-100 | | **60; 68; 66; 72** (at most 86) | |
| `market` with 10 million waiting | | 117 (63 to 235) | |
| `chronic`, batches 6 to 12; 14 to 20 | 3,532 | 214; 323 | 88.83 / 88.82 |
| `gridlock` | 9,069 | 561, of which the flow 398 | 82.02 / 94.41 after 7 batches |
| Nothing changed: the first such batch; the second | 8 to 15; 7 to 15 | 4.5 to 9; 2 to 5 | |
| Everything covered: cold; prepared, and then 2 trades withdrawn | | 43; 39 | |

- **Work is flat once the cures have started.** `market` loads 27,000 waiting trades at batch 6, and 30,000 to 40,000 from batch 60 on, while the backlog grows to 1.2 million. Visits go from 253,000 to between 320,000 and 380,000.
  With 10 million waiting they are 28,000 and 272,000. That run reached its time limit at batch 250.
- **An opening of 25 million trades,** on 6 cores: freeze 1.6 s, close 1.0 s, `apply` 0.4 s.
- **The dealer out for 60 batches,** on 4 cores: a close takes 99 ms with 7 million waiting. The batch in which they settle takes **6.9 s**, against a target of 2 s for finality.
- **Memory:** 60 bytes a trade at 10 million, 75 at 1.3 million, and about 15 MB whatever the size. A snapshot of 10 million takes 15 ms and has a header of 2.6 MB. Restoring it takes 3 to 7 s on 2 cores.
  A page is freed only when it is empty, so after the dealer's recovery 0.5 million trades kept 230 MB, which new trades reuse.
- **Adopting a decision** takes about 40% of a close on `market`, and 17% on `gridlock`.
- **The longest wait** (`--waits`, 360 batches) is the most batches in which one trade rolled although the cover alone could have paid for it. It was 3 on `gridlock` and 59 on `market`, with 40,000 trades a batch, and 29 on `chronic` with 20,000.
  Rule 5 lets only older trades take that cover. The 59 matches `market`'s slowest cure, where each deposit goes to an older sale of the position; those trades were not traced.

The table of `docs/settlement.md` (`-- share --seeds 101,102,103`), value / count:

| Case | Rules 5 | Rules 6 |
|---|--:|--:|
| All funded | 100 / 100 | 100 / 100 |
| 0.1% short | 99.96 / 99.95 | 99.96 / 99.95 |
| 2% short | 98.78 / 99.07 | 98.79 / 99.07 |
| 2% short, tight | 98.44 / 98.75 | 98.49 / 98.77 |
| Dealer out | 70.18 / 69.94 | 70.18 / 69.94 |
| Dealer out, tight | 66.95 / 66.69 | 66.96 / 66.81 |
| Dealer has no cash | 94.74 / 99.65 | 94.74 / 99.65 |
| Dealer has no cash, tight | 94.73 / 98.42 | 94.73 / 98.43 |

Of 400 batches of up to 14 trades, 369 settle the exact optimum, and the mean is 97% of it.

### The limit

A `market` close writes 10 MB of slots, reads 150,000 covers, changes the state of about 80,000 trades and writes 450,000 transfer lines. At 10 GB/s, 20 ns for an overlapped cache miss, and four dependent
misses of 100 ns for a changed trade, that is about 3 + 3 + 32 + 4 = 42 ms of one core, or 21 ms on two, before the statements. These rates are estimates. On one thread, before the last tuning, batch 14 took 85 ms, which is twice that:

| Cover | Loading | Securities: removal, sets, completion | Cash in parallel | Cash, serial | Trade changes | Nets and transfers |
|--:|--:|--:|--:|--:|--:|--:|
| 12 | 23 | 15 | 14 | 4 | 8 | 8 |

What remains is dependent cache misses in loading: the queue, the record, two slots and the seller's summary. That is also the dealer's recovery, at over 1 µs a trade with page faults, and with one thread for the dealer's cash queue.
Selecting a whole position by its stored sums, without loading its trades, would remove most of it.

### What each option gained

| Option | Gain by itself |
|---|---|
| Dropping harmless purchases in parallel | Serial work on cash fell from 35-39 ms to 4 ms, for 14 ms of parallel work. The share did not change. |
| The allocator options of `kairn`, with huge pages | 105-127 ms to 91-101 ms, on the first version |
| Sorting a long list of blocked trades | Without it, completion reached its work limit in the first batch of `gridlock`. |
| The flow | `gridlock`, 10 batches: 75.5% to 94.2% of the value, and 2.1-3.7 s to 0.6-0.8 s |
| Going straight to the flow when the deficits exceed all cash | The removal before it fell from 120-190 ms to 1 ms. |
| Reusing prepared transfers | 9 ms to 4 ms with 2 trades withdrawn. On `market` every shard changes, so preparing gains nothing. Reuse by asset could save at most the 5 ms of building all transfers on one thread, so it was not built. |
| Each member's cash slack as a hint to the shards | Dealer out, tight: 66.57 to 66.70 (rules 5: 66.70). With a 64th or a 16th of it for each shard: 66.60, 66.64. |
| Counting the proceeds of short positions as lost, in that hint | 2% short, tight: 98.335 to 98.355 (rules 5: 98.355) |
| Looking at the sale that the buyer would drop | Dealer out, tight: 66.70 to 66.72 |
| Exact subsets for up to 8 deliveries | 0.005 to 0.01 points of value, and up to 0.1 by count |

The gains of prefetching were within the noise of the machine.

### What failed

- **Shards that know nothing of cash** settled 0.02 to 0.17 points less than rules 5 under tight cover. The first guess was that the flow would recover that. But the cash step lost under 0.02 points beyond the deficits: the loss came from which deliveries were dropped.
- **Exchanging a blocked delivery for a cheaper one** after the removal lowered the value, from 66.70 to 66.67. Eight times the budget for sets changed nothing.
- **Treating every seller that is not ample as damaged,** in the parallel ranking, dropped many small purchases instead of few large ones: 0.07 points by count.
- **One budget for the whole removal** settled 45% of `gridlock`'s first batch, where rules 5 settle 77%. Now the flow takes over, with 79%.
- **Skipping completion when no slot was dirty** broke rule 4. Seed 196 of the property test found it; the default was 160 seeds.

### Limits

- A set of waiting trades whose last obstacle blocked none of them is found only by the sweep, which takes 128 trades a close. A backlog of up to 1,024 trades is tried whole.
- Exclusion reads every position at risk of a member that survives the first round. That follows the backlog, not the changes, if many such positions stay covered.
- `note_member_change`, and a waiting trade between two survivors, cost one pass over the summaries of all positions with waiting sales.
- A shortfall counts no receipt of a waiting trade, so it is an upper bound.

## The independent check

An engineer who wrote none of the close read it behind each promise: purity, cover, rules 1 to 5, overflow, and the notes of changed covers. That found no wrong result and no dependence on a cache. It found these:

| Defect | Evidence | Fix |
|---|---|---|
| A queue knew each debit only to 0.2%. Trades of one unit more than the slack were read by every scan of every close, so one member could keep all closes at their work limit. | 3,000 such trades and a chain of 6,000 took 12.8 million visits, and the close was unfinished. | Entries have the exact debit. The case takes under 240,000. With the next row's counts, a waiting trade of `market` takes 95 bytes instead of 75. |
| A scan skipped loaded trades only at the head of its queue. Behind one unpayable trade, a chain of n links read n²/2 trades. | The same test | A scan resumes from a point for its limit. A chain whose slack rises at each link is still quadratic, and is the test of the work limit. |
| A scan of deliveries passed over the summaries of all chunks without counting them, so the work limit did not bound its time. | By reading; no test | It counts one visit for 4,096 sales of the position. |
| Rebuilding a close from a decision panicked on a credit above 2^63, before it found the uncovered debit. Nothing called it yet, but preparing a close does. | By reading; a test covers the fix | It returns an error. |

The report now has `is_unfinished`, which the auditor reads and counts. The auditor also checks rules 4 and 5. The report counts the edges and legs of the frozen trades. Legs are counted during funding, or after the signature.
Counting those of waiting trades would need a table of pairs for each instrument, for a figure that only result files show, and those count it themselves.

After all changes, 3,000 seeds of the close's properties and 700 histories of the audit passed.

## The second version

The host was shared, with a load average of 60 to 210 on 32 cores. The runs had their own cores, but not their own cache or memory, and equal work varied by a factor of two. Tuning used seed 1.
`ledger_cost --rules 6 --no-books` drives the whole ledger, with each cash cap at the worst case. `evaluate batches` drives the library with ample caps, as `bench` has on `market`. With those, the parallel removal already ran, so its gain below does not apply.

### Where the time goes

`ledger_cost --workload market`, 400,000 trades a batch, 2 cores, in ms. The steps of the close are from one profiled batch under load. The limits are those of [rules-6-cost.md](rules-6-cost.md).

| Phase | On the path to finality | Median of batches 6 to 12, seeds 602, 603, 601 | Limit |
|---|---|--:|--:|
| `Freeze` | yes | 19, 19, 51 | 3 |
| Preparation | while members answer | 11, 11, 18 | |
| `CloseFunding` to the result | yes | **65, 65, 95** | 4 |
| - cover and exclusion 10%, securities 25%, cash 30% (half of it serial), transfers 12%, statements 23% | | | |
| After the signature | yes | 4, 4, 8 | 2 |
| After `Settle`, with `Backlog::apply` | no | 31, 32, 50 | 1 |

| Case | Before | After | Target |
|---|--:|--:|--:|
| `market`, as above; each pair ran side by side. *Before* has the first three options below. | 105, 100, 172 | 65, 65, 95 | 100 |
| `peak`, without and with preparation | 32 to 85 | 1 to 2 | |
| The end of an outage of 60 batches, 7.1 million trades: `evaluate`, 3 cores, side by side, seeds 601 to 603 | 5,017; 4,465; 4,662 | 1,490; 1,277; 1,421 | |
| - its `Backlog::apply`, which then preceded `Settle` | 1,444; 1,277; 1,388 | 82; 73; 79 | |
| The same in the ledger, on 4 cores, without the members' verification | not run | 1,559; 3,354; 1,657 | 2,000 to finality |
| `gridlock`, batches 6 to 10, 2 cores, medians | | 358, 398, 317 (at most 498) | 500 |
| `market` at 1,000,000/s, 6 cores, one run of three batches: `Freeze`; the close; after the signature | | 795, 871, 299; 953, 814, 361; 199, 290, 43 | |

With ample caps and no preparation, `kairn replay --rules 6` showed no difference beyond the noise, at a load of 240: 78, 106 and 161 ms before all the changes, and 109, 74 and 123 after.

In the run that took 3,354 ms, all other phases also took twice their usual time.

### What each option gained

| Option | Gain by itself |
|---|---|
| **Netting the trades of an outage again** (`backlog/recovery.rs`), instead of loading each through its queues | The outage's close fell from 12.0 s to 2.3 s, in runs at different loads, and its `apply` from 4.6 s to 0.09 s. The settled value was equal to five digits. |
| **Closing a covered batch during funding,** with its statements | The row `peak`. A deposit or a new hold rebuilds only the statements that it concerns. |
| **Applying the backlog after `Settle`,** and summing the final totals by submitter in parallel | Work after the signature fell from 30 ms, as measured in rules-6-cost.md, to 4. An instruction that names a waiting trade, or a `Freeze`, forces it earlier. |
| **Dropping purchases in parallel up to each seller's slack** | With caps at the worst case no seller was ample, so the whole removal was serial. In the profile, the cash step fell from about 72 ms to 24, and visits from 460,000 to 280,000. |
| Reading the sellers' balances during funding | The cover step fell from about 14 ms to 5. |
| Building the indexes of purchases during funding | 1 to 2 ms of `Freeze`, which is within the noise |
| Sorting only the age at which a buyer's cover ends, for overdue trades | In the outage's close, the step of securities fell from 800 ms to 230, together with the stable sorts of sorted input. Most of it was the page faults of one 100 MB list. |
| 8 bytes for each trade of a statement, and no sort by shard | Not separated from the noise. It halves 450 MB of new memory in the outage's close. |

### What failed

- **Preparing the whole close of `market`** was not built. Its result depends on every cash cap and deposit. The caps are known only with the last answer, two commits before the close, and a deposit arrives every 100 ms.
  A wrong guess would occupy the thread that must start the real close.
- **Moving all waiting trades of a member that returns** was the first design. With 10 million waiting, an outage of one batch would have netted 3 million again, and a member could repeat that. Only the outage's own trades move.
- **Using each seller's slack for every plan** lowered the count of "dealer has no cash" by 0.09 to 0.27 points, at the same value. The likely cause is that the serial removal samples when its deficit is small, and so picks smaller trades.
  Plans below 8,192 drops keep the old test.
- **A last exchange of a blocked delivery for cheaper ones,** accepted only if it is covered and gains, added 0.005 points to `fails-tight` and 0.02 to `dealer-out-tight`, for 9 to 30 ms on one thread. It was not kept.
- **Rounding sparse gridlocks better.** On batches of 40,000 trades (67.68%) and of 4,000 (22.44%), none of these gained over 0.05 and 0.3 points: windows that shrink by 2 or 1.5, or go on to smaller trades; four times the retries or the window;
  more passes over impossible trades; more exchanges; and rounding each fractional trade by its parties' smaller purchases.

### Settled shares

`docs/settlement.md` has the table. On the new seeds 401 to 406, rules 6 less rules 5 is +0.004 points on average in both `fails-tight` (-0.006 to +0.011) and `dealer-out-tight` (-0.088 to +0.043). That is a tie, and single seeds are below.

Most of the gap of sparse batches is the linear bound's. HiGHS proved these bounds on whole trades in 100 s each (seeds 101 to 103):

| Trades | Linear bound | Bound on whole trades | Settled |
|--:|--:|--:|--:|
| 40,000 | 72.68; 73.93; 73.02 | 71.10; 71.92; 70.92 | 70.79; 71.45; 70.75 |
| 4,000 | 50.42; 57.07; 55.59 | 43.02; 49.36; 49.57 | 28.11; 32.15; 30.07 |

So no method is within 2 points of the linear bound on two of the first three, and this one is within 0.5 of the optimum. With 4,000 trades, the true gap is unknown, and at most 20 points.

**The longest wait** of a payable trade, over 360 batches of 400,000 trades (seed 501), was 3 batches on `gridlock` and 61 on `market`. No close was unfinished.

### What stands in the way

- **The close of `market` is 15 times its limit, and its profile is flat.** No function has a tenth of it. The largest part is encoding the statements. Less needs another form of statement, in parts by shard.
- **`Freeze` nets and sorts the whole batch.** Netting while trades are collected would take about half of it off the path. It was not built.
- **The end of an outage is mostly the first touch of new memory:** 36 to 41% of the samples before the last two options, and more when the kernel must compact memory for huge pages. The pages of the store are not freed, because 7% of their trades stay.
- **`gridlock` slows as its backlog grows.** On one loaded thread, a close took 0.44 s in batch 6, 0.72 s in batch 60 and 0.91 s in batch 180, when it loaded 328,000 trades. So it is unlikely to keep 500 ms on 2 cores after a few minutes.
- **Funding does not close early when standing caps cover the batch,** as it did under rules 5. A member that never answers costs one timeout, and is then absent.
