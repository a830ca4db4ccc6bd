# F36: a trade that is queued during a pause cannot be held

Status: open

**Found by** a model testing recovery.

**How it showed.** During a pause, a trade beyond the ledger's date or the batch's room stayed `queued`. It could be neither held nor cancelled, and settled after the resumption, in two cases although it had been cancelled before a restore.

**Cause.** Only a `Freeze` moved the ledger's date or made room, and none applies in a pause.

**Fix.** The dates are fixed under rules 5, by `ReportDate` (F85). During a pause the leader no longer limits a batch by its cores, under any rules. After a restore, a queued trade is unmatched
until its counterparty grants trust again, and needs its submitter's `funding resume` (K29).

**Still open.** A trade beyond `max_batch_trades`, the pending quotas or the replicas' memory stays `queued`, and `hold` and `cancel` do not find it. The operator can raise the parameters during the pause, and the member can stop
funding until it has held the trade.

**Rejected.** Accepting it would exceed a limit that protects the replicas' memory. A hold that waits for the acceptance races with the close of funding. The sound fix is to withdraw the row from the outbox, which must first prove that no
signed copy can still apply. It was not attempted.

**Cost.** The first batch after a pause can be larger, and late.

**Test.** `accepted_dates_follow_the_clocks_while_no_batch_freezes` (kairn-replica) and `only_max_count_limits_a_paused_batch` (kairn-coordinator). `a_trade_that_exceeds_a_paused_batch_can_be_held` (kairn) is expected to fail.
