# F335: a conflicting row waits behind the allowance of a batch that is not full, and the disputed trade settles

Status: fixed

A model testing the core found it. It is the mistake of [F33](F33-conflict-at-quota-holds-nothing.md) and F222 in the leader's flow control. It needs no fault.

**Symptom.** Under rules 5, with `max_batch_trades` of 1,000, a seller's trusted trade of 50,000 is in a batch whose funding is open. The seller submits 500 trades into the next batch.
The buyer then submits its own record of 100. That row stays `queued` for as long as it was watched (20 s of a 30-minute interval), funding closes, and the buyer pays 50,000.
No quota is reached, and no group is refused. C20 says that the row holds the trade, and `commands.md` that "a match, a repeat, a conflict or any other rejected row needs no room".

It repeated in 3 of 3 runs. With 5 trades in place of 500, the row is answered at once and holds the trade. With the default interval and funding timeout, `max_batch_trades` of 2,000
and a burst of 1,000, the row was answered 4.3 s after the call, and the trade had settled (1 of 1 runs; the control held it).

**Cause.** `limit_to_batch_room` (kairn-replica/src/leader/proposal.rs) proposes no trade group of any member while the collecting batch has more trades than
`compute_batch_allowance` plus a 16th of the limit. It does not look at the rows. The allowance starts at a 64th of the limit, so it is lowest exactly while the previous batch's funding is open,
and one group of up to 4,096 trades can exceed it by most of an interval. The node's `handle_refused_rows` (kairn-member/src/outbox/known_trades.rs) acts only on a refusal, and there is none.
A match waits in the same way, so its trade rolled although it was submitted while funding was open (C19; 1 of 1 runs, and the control settled).

**With the default quotas.** The limit is then that of the cores or the memory, at which the ledger never refuses. On a replica that saw 2 GiB, the operator paused while a batch's funding was open, and three members submitted
2,128,001 trades: the limit and its 16th, or 53 s of the peak rate. A fourth member's conflicting row then stayed `queued`, with the reason "the network is unavailable". At the resumption the disputed trade settled, in 2 of 2 runs.
With 1,001 trades, or 2,104,001, the row held it. During such a pause every member's trades, matches and conflicts wait without a refusal (C34).

**Variant.** In a pause, the cancellation of a trade that waits like this got 504 after 30 s, by id and in a list (C34; 1 run). The withdrawal is a trade group, and waits too. It applied once the batch had room.
Holds of such trades, withdrawals of cash and the funding switch were answered at once.

**Fix.** Once a trade group has had no answer for 200 to 400 ms, the node looks up each pending trade of its counterparties among its unanswered rows (`outbox/known_trades/delayed.rs`).
It holds those that a flagged row conflicts with, through the same `hold_conflicts` as at a quota. A `Hold` is no trade group, so the allowance does not delay it. This needs rules 4, and no change of the replicas.
The row stays `queued` until its turn, and then gets `ConflictingTermsHeld`.

`hold_conflicts` now also runs for groups that the leader is about to propose, so it changed in three ways:

- It fences only if a conflicting row is signed already. A fence discards every group in the leader's queue, so one for each conflict could starve an overloaded member.
- The fence precedes the hold, so the signed row cannot apply between the two and report that it held nothing.
- The hold is never signed again, because under a later sequence it could undo a release. The next search repeats a hold that was lost.

**Rejected.** Calling `find_known_trades`: it copies and hashes all unanswered rows, up to 5,000,000, partly under the outbox's lock, and may use a fifth of a core. Under overload that would never stop.
Skipping the search while the client reports the network as unavailable: that report ends only with an outcome, so it lasts through the delay.

**Cost.** Nothing for each trade. While groups are answered within 200 ms, the node only reads its open commands five times a second. Otherwise, as under overload, it searches for 2% of one core's time.
A search of 100,000 pending trades of counterparties against 1,000,000 queued rows took 32 ms (dev profile, loaded machine). The share grows once a search takes 40 ms, up to a fifth at 500 ms.
At the peak on 1-core replicas, three alternating runs before and after this and other small fixes gave medians of 326 and 332 s of host processor time, an ack p99 of 55 ms in both, and a finality p99 of 261 and 288 ms (ranges 239 to 272, and 258 to 289).
Each search that finds a conflict sends one hold, and at most one fence. Under overload, in one or two runs each, 3% of conflicting rows cost their member about 30% of its throughput,
and 0.5 to 5% raised its p90 latency from 1.5 to 2.7 s to 3.5 to 4.1 s. The fences also caused F350 and F353.

**Limits.** The trade can still settle if its funding closes before the hold arrives: up to 400 ms and a round trip after the row, or seconds between two searches with many pending trades.
A dealer on one core with millions of pending trades waited up to 7 s. With its books saturated, it held nothing within 40 s in one trial, whose cause was not found; see K5.
A delayed row with an invalid amount held the trade too, which is [F346](F346-invalid-delayed-row-holds-trade.md).

**Tests.** `delayed_conflicting_row_holds_its_trade_until_a_release` and `delayed_conflicting_row_holds_its_trade_after_a_restart` fail without the fix.
`delayed_row_holds_nothing_without_a_conflict_or_without_the_flag` guards against a wrong hold.
