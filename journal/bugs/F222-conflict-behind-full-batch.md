# F222: under rules 4, a conflicting row behind a full batch holds nothing

Status: fixed

A model testing the member node noted it, and a test reproduced it.

**Symptom.** The counterparty's trade was in a full batch. The member's row with other terms stayed `queued` until that batch had closed, and the trade settled on the counterparty's terms (C20).

**Cause.** Rules 4 refuse a group for a full batch even if it adds no trade. The node held the trade itself only at a quota or a full disk (`outbox/known_trades.rs`).

**Fix.** It also does so for a full batch.

**Cost.** One hold and one fence for each search that finds such a row.

**Test.** `conflicting_row_behind_a_full_batch_holds_its_trade_under_rules_4`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs under rules 4. The test is `conflicting_row_behind_a_full_batch_holds_its_trade`.
