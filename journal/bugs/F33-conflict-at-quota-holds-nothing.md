# F33: at the pair quota, a conflicting row holds nothing

Status: fixed

**Found by** a model testing recovery.

**How it showed.** A buyer at its pair quota submitted its own record of 5,000 against a trusted trade of 50,000. The row stayed `queued`, and the buyer paid 50,000.

**Cause.** `find_refusal` refused a group before it looked at any row.

**Fix.** Under rules 5, `BatchFull` and `PendingQuota` apply only if some row would be accepted. The refusal and the admission share one function,
`RowRules::check_row`, which runs twice only while a quota is reached. The outbox keeps such a row apart from refused ones; see F34.

**Test.** `row_that_adds_no_trade_is_answered_without_room` (kairn-ledger).
