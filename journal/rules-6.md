# The design of rules 6

Rules 6 are the one new version of release 0.7.0. They carry a new close, matching, ordered streams, the business day and asset servicing. This entry fixes what those
parts share, so that they can be built at the same time. [close.md](close.md) has the close itself. Options that were rejected here were rejected by reasoning, unless a figure is given.

## The problem

Release 0.6.0 is fast only while every trade settles and one party submits. Four decisions of rules 1 to 5 cause most of the cost, and most of the open bugs:

| Decision | Consequence |
|---|---|
| Every accepted trade enters its batch, and rolls out if it cannot settle. | One unmatched trade discards the prepared close. A late match joins the backlog, so overload feeds itself: 543,000 trades/s against 1,627,000. A dated trade is impossible. |
| A refusal is temporary, and covers a whole group. | The node must fence, read its stream and regroup: 20 files of the outbox, and F227, F351 and F358. |
| Commands are unordered, and instructions address a trade number. | Six commands hold or release. The order of requests is a volatile table of the node: F251, F288, F298 and F325. |
| Encodings are positional. | Each extension was a trick of its own: a trailing flag, a length that implies a field, a reserved batch id. |

## The life of a trade

```text
              Admission                     |                  Settlement
                                            |
row ──▶ accepted ──▶ unmatched ── match ──▶ | ──▶ parked ◀──▶ eligible ──▶ selected ──▶ settled
           │             └── hand-over ───▶ |       │
           └── trusted ───────────────────▶ |       └──▶ cancelled, or split
```

- A trade gets its number at acceptance, as before. The number names the *accepting* batch, which the acknowledgement carries.
- A trade is **eligible** if nothing *parks* it. It is parked while it is unmatched, held or disputed, before its settlement date, while the network is closed, before its
  predecessor has settled, while its instrument is blocked, and while a party is suspended or has not reported rules 6. One function lists those causes, in that order.
- Only eligible trades reach netting. A trade *joins* the batch that is collecting when it becomes eligible. Its *age* is the first batch that it joined, and a hold does not reset that.
- A parked trade is in no funding call and no queue, and costs a batch nothing.
- An eligible trade can be parked again until `CloseFunding` selects it. If its batch has frozen, the frozen positions stay, and the close withdraws it.
- A cancellation takes effect when it is complete. The next statement after that of the accepting batch lists it.

**Calls and statements keep their types.** A call lists the batch's own trades that are not in it, and the earlier ones that join it. A statement keeps its rule: each trade that the batch
accepted, or that is in `retried`, has settled unless `rolled` lists it. So the batch that accepts a parked trade lists it once, with its reason, and no later batch does. The member API's `settled` event, the daily
statement and `kairn verify` then keep their meaning, and the books need no copy of the rules of eligibility. The first design let members derive the joined trades from the order of their events, and certified a digest
of them. That saved about two bytes for each late trade, and would have changed every reader of a statement. Shortfalls leave the statement: the node computes them, and the exact reason; see [books.md](books.md).

## Stages

`Admission` answers every trade group by itself. `Settlement` answers the commands that depend on a balance or on a trade's state. A close therefore delays no acknowledgement,
provided that flow control bounds the queue between them by memory, and not by one second of trades, and that a member node does not take a close for its own lag.

- **A conflicting row no longer waits for `Settlement`.** Its result is `ConflictingTerms`, and the stream then says whether it held the trade. Only that row's caller waits for the books.
- **Data flows back at `Settle` only.** `Admission` frees each agreement's limit from its own replica's close, by the totals of the trades that became final. They follow from the certified result, and the snapshot's digest covers them. Under rules 5 they travel in the
  entry, which in a market lists tens of thousands of pairs on the path to finality, and limits the number of members. A majority, and the leader, have the result when `Settle` is proposed, so only a replica that is already behind waits.
- **`Settlement` applies entries in order, and its threads work on caches.** Collecting appends to a list. The pool nets that list, and prepares the close during funding. A third stage that collects N + 1 while N
  closes was rejected: holds and deposits arrive every few milliseconds and need the close's result, and events are published in log order, so it would wait anyway. If a measurement shows N + 1 suffering, revisit this.

`Settlement` is either the frozen implementation of rules 1 to 5 or the current one, and the two share the register and the covers. `Admission` shares everything but its trade path. Branches in one
implementation were rejected: nearly every line of the old close would have had one, and each later feature would have risked the replay of stored logs.

## Ordered streams

A member's sequence is `node epoch (28 bits), stream (1 bit), counter (35 bits)`. Stream 0 has control commands, and starts with the `ClaimEpoch`. Stream 1 has trade groups. Other signers keep the window of rules 5,
because they are short processes that may run side by side.

| The sequence is | Answer |
|---|---|
| the stream's next | The command applies or is rejected. Either answer is final, and consumes the sequence. |
| one of the stream's last 256, with the same digest | the stored answer |
| later than the next | `OutOfOrder`, which changes nothing. The node sends the same bytes again, from the next one on. |

A node never signs two payloads for one sequence. It therefore needs no fence, and a key rotation only signs the same digests again.

**The leader restores the order, and the ledger only checks it.** The fair queue keeps one lane for each signer, stream and gateway. A lane's head waits until its sequence is at most the leader's cursor for that stream, which is the later of the
ledger's next sequence and the one after the last proposed. A head that has waited for a second is dropped. A forged command can move the cursor, but that only costs a repeat, and it blocks only its gateway's lane.
A reorder buffer in the ledger would need no cursor, but its commands would be state: in snapshots, with their reply routes, and up to gigabytes.

**Each row has its own final result.**

| Result | Meaning |
|---|---|
| accepted | It has the next number. The result says whether it waits for a match. |
| duplicate | The trade exists with equal terms. If it waited for this party, it is now matched. |
| rejected | As before. |
| deferred | A quota, or a match by number that needs the terms. The row stays `queued`, and goes into a later group. |

- A group names the last sequence whose answer the node had read when it signed. Once a row is deferred for a counterparty, or for all, the ledger defers each later new trade with it until a group has read that answer.
  So rows keep their order, and one counterparty's quota delays no other.
- A full batch defers only a member that has used `max_batch_trades` divided by the number of members (F351). A match needs no quota.
- No date is deferred. The leader logs the date by a majority's clocks before it proposes trades, and a date outside the window is rejected (F227).
- A replica that is short of disk holds back trade streams, and control streams go on.
- The outbox signs a row only once every earlier row with its date and id has a result that is not `deferred`.

## Matching

`Admission` keeps the recent unmatched trades in a table by number, with their terms. A matched trade goes to `Settlement` once. A full row finds the number in the trade-id index. When the index writes its newest
records to a file, it keeps those in memory for which `Admission::is_match_expected` holds, so a match reads no file, and the ledger needs no second table by key.

- **A match by number.** A node that has already received the counterparty's trade, and has a row with equal terms, sends only the number and 64 bits of a digest of the date, id and terms: about 12 bytes instead of 37, and no lookup by id.
  The digest keeps one wrong replica from making a member match terms that it never had. If the table lacks the trade, the row is deferred, and the node sends it whole. No node waits for the counterparty's event.
- **The hand-over is the spill.** `Settlement` can also hold an unmatched trade, as a parked one. A trade goes there when it is ten minutes old by the ledger's clock, when the table passes its bound, or when an instruction names it. Its match is then
  a duplicate in the index, and `Settlement` compares the whole terms. `RequireMatch`, and the unmatched trades of rules 5, use the same path. A trade that was handed over for an instruction keeps its table entry, so its match still reads no file.
- **Events.** The first submitter learns from its own result that the trade is unmatched, and the counterparty from the trade's event. A match is one notice of numbers to each party. At first only the first submitter got one, but a duplicate's result does not say whether it matched, and the API's pages of events keep no state.
- A match between `Freeze` and `CloseFunding` now joins the next batch. In return, no funding call has a trade that may not be matched.
- **The default agreement** covers each submitter for which the member has set none. It is always matched. An explicit revocation overrides it, also one from rules 4 or 5.

Keeping only the index's 64-bit summary of an unmatched trade, and taking the terms from the second submission, would save the table. It was rejected because the second party would then choose the terms, behind a 63-bit hash.

## Instructions

Each request of a back office has a **version**: its order token, which is the node epoch and a counter. A request without a token gets one on arrival. Commands carry it, and a group carries one for each run of rows. The
ledger keeps the highest version of each setting, so the result does not depend on the order of arrival, on the stream, or on which node sent it.

One command holds, releases, disputes or cancels a list of trades. Each is named by its number if the node knows it, and otherwise by its date and id. A number also finds a trade whose date has left the index.

The **instruction record** of a party and trade has these fields. `Admission` keeps it by date and key until the trade is accepted, and `Settlement` by number until the trade is final.

| Field | Set by |
|---|---|
| the hold, with its version | a hold, a release, or a row with `hold` |
| the version of the last dispute | a conflicting row, or a dispute that the node sends for a row that waits |
| the accepted terms, with their version | a release, which names the digest of the terms that the back office saw |
| the request to cancel | a cancellation. Before the acceptance, it withdraws the id. |

A party holds the trade if its hold is set, or if it has disputed it and no later release names the trade's terms. Every update is a maximum, so all of them commute: that removes F251, F298, the 409 `conflicts_with_release`,
and a release's wait for queued rows. Compare-and-swap was rejected because a client would have to read before each write, and a row that waits cannot be compared again.

- **Standing caps** keep their increases apart, by version, and a debit draws the oldest first. A revocation takes only the increases before it, and a later-arriving increase from before it is superseded (F288). The ledger remembers the last 64 increases of a cap, and a revocation takes any before those.
- Agreements, batch caps and the funding switch compare versions where rules 5 compare sequences.
- The node keeps the version of its own submission with each pending trade, so a delayed cancellation is superseded however many rows follow it. Its only table of requests is that of rejected ids.
- A row that a node takes before it has claimed an epoch gets that epoch at the claim, and keeps its position. In doubt it therefore holds a released trade, and never lets a disputed one settle.
- The ledger never accepts a date below the retention floor, so it needs no id of that date. The node's books answer for a trade until the retention window has passed its finality (F308).

## The lease

The active node renews its lease with any control command, and sends an empty one when it has had none for a second. A standby's claim names the last control sequence that it saw, and applies only if that is still the last.
The standby decides by its own clock how long to wait, counting only time in which the network served. The epoch fences the old node, so safety depends on no clock. A start claims in the same way unless the lease was released or is its own,
which replaces the guessing from paths and host names (K23). `kairn promote` claims without the condition. [lease.md](lease.md) says what was built instead of the periodic renewal.

## The business day

| Feature | Design |
|---|---|
| Terms | `settlement_date`, `kind`, `after` and `allows_partial` are tagged fields of a row, and part of the terms' digest. `hold` is a flag of the row, and no term. |
| Dates | `Settlement` keeps one list of matched trades for each coming date, with its running net. The opening moves that list into the collecting batch whole. |
| Calendar | `Freeze` decides the business date from the ledger's clock, which follows a majority in bounded steps. A larger jump needs the operator. A result has the business date, and says whether it is that day's last. |
| A closed network | Batches go on, with no positions and no wait for funding. They certify acceptances, deposits and cancellations, and let the log be purged. Without them, a weekend would be one batch and one history chunk. |
| Kinds | A free delivery has the amount 0, and a payment has no instrument. Either is unmatched until the debited party has submitted it. |
| `after` | The predecessor must be accepted already, so no cycle can form. The node orders the rows of one request, and rejects a cycle among them. `Settlement` remembers the cancelled numbers of the retention window. |
| Splits | `Admission` reserves two numbers, and `Settlement` decides. The children have the parent's age and instruction records. Their ids have a separator that is not ASCII, and they are addressed by number. |
| Later | Sub-accounts, priorities, groups and credit need only new tags. |

## Asset servicing

- The operator's keys are in [quorum.md](quorum.md), and defaults in [defaults.md](defaults.md).
- Holders of record, an instrument's life and distributions are in [asset-servicing.md](asset-servicing.md).

## Encoding

A value has a positional head, which never changes, and then *tagged fields* (`kairn-protocol/src/tagged.rs`). A field that has its default value is omitted, so it costs no byte and no time.

| Value | Its tagged fields |
|---|---|
| a command's payload | follow the command, to the end of the payload. One marker byte tells this form from the positional one. |
| a row | follow the terms, if a spare bit of the side's byte says so |
| an event, a statement | follow it, to the end of its frame |
| a nested value, such as the parameters | end with a zero byte |

Decoding is strict: tags ascend, and an unknown tag or a default value is an error. Replicas must agree on every byte, and must not skip a term that changes a trade's meaning. Protocol Buffers would be a second codec, with
untyped ids, and skip unknown fields, so each use would need the same check on top.

## The activation

1. Replicas and gateways upgrade one at a time, under rules 5, beside member nodes of 0.6.0.
2. The operator activates rules 6 once every replica has reported them. Members' reports are not awaited.
3. The first `Freeze` of rules 6 applies only when every earlier batch has settled. It moves each pending trade from the legacy book into the new one, with its holds, its age and its match, and parks it. That batch is empty.
4. A member starts its new node, which converts its books at the same event, claims an epoch, sends its queued rows and reports rules 6. A trade becomes eligible when both parties have reported, so none settles under a standing cap before that.

An old node's calls are refused with a message that names the upgrade. A group of it that is already on its way to the log is refused and not rejected, because a rejection would remove its rows from the outbox.
The wire version stays 1, since the peers' messages do not change: a member node names its rules in a header. Stored format 3 starts at the activation. Its snapshots keep lists of waiting trades in files of their own, which
successive snapshots share, and its history keeps the new rows.

## Promises that change

| Before | Under rules 6 | Users gain |
|---|---|---|
| A trade counts in the frozen positions of the batch that acknowledged it. | It counts in the batch that it joins. | No member funds a trade that cannot settle. |
| A match before funding closes does not delay a trade. | A match before `Freeze` does not. | The same. |
| Trades roll strictly by age. | See [close.md](close.md). | More value settles, and no trade starves. |
| A quota refuses a whole group. | It defers single rows. | One counterparty's quota delays no other. |
| Members upgrade at any time. | They switch at the activation. | One outbox, without the bugs of the old one. |

## The independent check

An engineer who wrote none of the ledger's rules 6 read it behind each promise, and tested it through its public interface. Reading found every defect below, and each was reproduced by a test that failed before its fix.
The random tests (`tests/ledger/rules_6/fuzz.rs`, 1,500 seeds, and 1,000 of the audit's histories) found no further one in the ledger.

| Defect | Fix |
|---|---|
| Any member could panic every replica with one command: an instruction that named the index record of its own request key. | An instruction names the id, not its key. The date is checked before the lookup. |
| An instruction could name a party key of the index, and so find a trade under an id that it does not have. No auditor could have explained that outcome. | The same change. It costs up to 37 bytes an item, and a hash off the ledger's threads. Neither command can be written any more, so only the date has a regression test. |
| A revocation left a delayed increase in place, if a later increase had been drawn before it arrived. Increases of 5,000 (version 3), a debit of 4,900, 1,000 (version 1) and a revocation (version 2) left 1,100 instead of 100. | An increase first removes what debits have drawn from the others. |
| `T ` was accepted beside `T`, so a padded repeat settled twice. Rules 4 and 5 reject it. | `PaddedTradeId`, unless the row ignores conflicts, as before. |
| A claim with a version of its own epoch was rejected. A rejected claim began its epoch but not that epoch's trade stream, so no group of the member could apply. | A version is compared with the command's own epoch. Every claim that consumes its sequence starts the stream. |
| By reporting rules 5 and 6 in turn, a member made every replica scan all eligible trades, and notify all members, for about 200 bytes. | Only the first report of rules 6 changes availability. |
| A group in a positional payload applied, although `is_trade_group`, by which a leader holds back trades, does not recognise it. | It is rejected. |
| A cancelled trade counted as pending for ten minutes, through `is_match_expected`. | Its submitter's cancellation removes it from the table. |
| Under rules 5, the auditor took a tagged `ClaimEpoch`, which the ledger cannot decode, for a claim, so any member could make an audit fail. | It decodes a payload under the active rules. |

Under rules 1 to 5, the new payloads behave as in release 0.6.0. The fuzz generator wrote 200 logs of 600 entries, 40 for each version, with 45,034 tagged payloads. The ledgers of both releases replayed them, once, and
had equal outcomes, events and snapshots after every entry.

These remain:

- Rules 1 to 3 do not record whether an agreement was revoked or never set, so a default agreement covers such a submitter. It is matched, so it binds nobody without a submission.
- If a pair's unsettled value is at least 2^64 - 1 at the activation, its limit is charged an upper bound until the pair has no unsettled trade.
- A deferral is recorded again with each row that it defers. A node that resends deferred rows while later groups for that counterparty are unread is deferred for ever, so the outbox must read those first.
- A row with an invalid id and a date outside the window gets `InvalidTradeId`. Rules 5 test the date first.

**The audit** recomputes the streams' order, each row's result, matches, instruction records, caps, eligibility, calls and statements. Of the close it checks every round of exclusion, its five rules, each blocker, and the number of transfers.

- It does not check a deferral's cause, or `backlog_digest`, which hashes the close's private decision.
- It skips rules 2 and 4 if the report says that the close was unfinished, and counts those closes.
- A parked trade costs a batch nothing, and a waiting one is read only when it changes. But each batch reads the least debit of every blocking position, and the netted legs of each member that the first round did not exclude.
  Reading only the positions whose cover changed would repeat the ledger's notes of changes, and a missing note is the defect that this check must find.
- The audit's speed under rules 6 has not been measured.

## What is built

Networks run these rules from their genesis, or from an activation. [replica-rules-6.md](replica-rules-6.md), [outbox.md](outbox.md), [books.md](books.md) and [storage-format-3.md](storage-format-3.md) say where the
parts differ from this design.

[business-day.md](business-day.md) has the business day as built. Not built: statement bodies at `CloseFunding`.
