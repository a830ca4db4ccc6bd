# F36: a trade that is queued during a pause cannot be held

Status: open

**Found by** a model testing recovery.

**How it showed.** During a pause, a trade beyond the ledger's date or the batch's room stayed `queued`. It could be neither held nor cancelled, and settled after the resumption, in two cases although it had been cancelled before a restore.

**Cause.** Only a `Freeze` moved the ledger's date or made room, and none applies in a pause.

**Fix.** The dates are fixed under rules 5, by `ReportDate` (F85). During a pause the leader no longer limits a batch by its cores, under any rules. After a restore, a queued trade is unmatched
until its counterparty grants trust again, and needs its submitter's `funding resume` (K29).

A trade beyond `max_batch_trades`, a quota or the replicas' memory still stays `queued`. Under rules 5, a cancellation during a pause withdraws it (`api/queued_trades.rs`): the node moves its row into a group with
the flag `adds_no_trade` ([F82](bug-F82-low-disk-refuses-conflict-and-match.md)), and the ledger rejects it. If the row was signed, a fence comes first. If it was accepted meanwhile, the instruction applies to the trade.
An `Instruct` without trades then uses the request's key.

**Still open.** Such a trade cannot be held: the hold fails, and says so. At first it withdrew the trade too, but an ordinary repeat then settled it ([F159](bug-F159-repeat-revives-withdrawn-trade.md)).

**Rejected.** Accepting the trade would exceed a limit that protects the replicas' memory. Answering no funding call until a stored hold has applied: standing caps close funding without an answer.
Removing the row only from the outbox: an old disk would send it again. A row that carries its hold would keep the trade, but needs a second kind of hold in the ledger, the auditor and the books, and a release for it.

**Cost.** The first batch after a pause can be larger, and late.
If the node crashes before it has used the key, a repeat of the request finds no trade. Earlier rules withdraw nothing (K39).

**Test.** `accepted_dates_follow_the_clocks_while_no_batch_freezes` (kairn-replica), `only_max_count_limits_a_paused_batch` (kairn-coordinator), `a_trade_that_exceeds_a_paused_batch_can_be_cancelled` (kairn), and in kairn-member
`bulk_instruction_during_a_pause_withdraws_signed_and_unsigned_trades`, and `withdrawn_trade_is_not_sent_again_from_an_old_outbox`. `a_trade_that_exceeds_a_paused_batch_can_be_held` (kairn) is expected to fail.
