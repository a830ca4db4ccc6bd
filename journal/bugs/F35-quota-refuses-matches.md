# F35: the quota refuses matches, so two funded members deadlock

Status: fixed

**Found by** a model testing limits under load.

**How it showed.** Two members each submitted their own sales up to the pair quota, and then the other's. Both were refused for ever.

**Cause.** As in F33: a match adds no trade, but was refused with its group.

**Fix.** That of F33, under rules 5. Before them, only a higher `max_pending_trades` ends the deadlock, because the refusal is a result of the ledger.

**Test.** `row_that_adds_no_trade_is_answered_without_room` (kairn-ledger).
