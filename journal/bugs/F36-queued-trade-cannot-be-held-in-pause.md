# F36: a trade that is queued during a pause cannot be held

Status: fixed

**Found by** a model testing recovery.

**How it showed.** During a pause, a trade beyond the ledger's date or the batch's room stayed `queued`. It could be neither held nor cancelled, and settled after the resumption, in two cases although it had been cancelled before a restore.

**Cause.** Only a `Freeze` moved the ledger's date or made room, and none applies in a pause.

**Fix.** The dates are fixed under rules 5, by `ReportDate` (F85). During a pause the leader no longer limits a batch by its cores, under any rules. After a restore, a queued trade is unmatched
until its counterparty grants trust again, and needs its submitter's `funding resume` (K29).

A trade beyond `max_batch_trades`, a quota or the replicas' memory still stays `queued`. Under rules 5, a cancellation during a pause withdraws it (`api/queued_trades.rs`): the node moves its row into a group with
the flag `adds_no_trade` ([F82](F82-low-disk-refuses-conflict-and-match.md)), and the ledger rejects it. If the row was signed, a fence comes first. If it was accepted meanwhile, the instruction applies to the trade.
A single request uses its key first ([F242](F242-queued-release-applies-twice.md)).

A hold at first withdrew the trade too, but an ordinary repeat then settled it ([F159](F159-repeat-revives-withdrawn-trade.md)). It now marks the id with `SetIdHolds` (rules 5, `api/id_holds.rs`), in or outside a pause.
The acceptance of either party's row turns the mark into an ordinary hold. The command looks up no trade, so the node asks afterwards whether the id was accepted first, and then holds by number, or fails if the trade is final.
A release clears the mark, and leaves its sequence there against a delayed hold. A full table skips the id, and the hold fails.

**Rejected.** Accepting the trade would exceed a limit that protects the replicas' memory. Answering no funding call until a stored hold has applied: standing caps close funding without an answer.
Removing the row only from the outbox: an old disk would send it again. A row that carries its hold misses the counterparty's submission. A command that looks up its ids would save the node's second step, but needs the index's party keys in the ledger and the auditor.

**Cost.** The first batch after a pause can be larger, and late. A single hold or release takes one more query, and two more and a scan of the outbox without a date. One for a counterparty now includes its queued trades.
No view shows a hold before the acceptance. Earlier rules withdraw and mark nothing (K39).

**Test.** `accepted_dates_follow_the_clocks_while_no_batch_freezes` (kairn-replica), `only_max_count_limits_a_paused_batch` (kairn-coordinator), `a_trade_that_exceeds_a_paused_batch_can_be_cancelled` and `..._can_be_held` (kairn), `id_holds` in kairn-ledger and kairn-member, and there also
`bulk_instruction_during_a_pause_withdraws_signed_and_unsigned_trades` and `withdrawn_trade_is_not_sent_again_from_an_old_outbox`. The auditor's random histories include the commands.
Each of these tests failed with its part of the fix undone: `ReportDate`, the paused limit, the withdrawal, the node's mark, or the ledger's hold at the acceptance.
The hold for a counterparty had only a test with a race, which passed without the ledger's hold. `counterparty_hold_of_a_queued_trade_applies_at_its_acceptance` fails then.
