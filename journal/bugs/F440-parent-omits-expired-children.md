# F440: a split parent omits its expired children, and counts as settled although one was cancelled

Status: open

A model testing a dealer's week from the manual found it. Balances, statements and the audit are right.

**Symptom.** A sale of 10 is due in seven days. The seller splits off 4, and both parties cancel that child. `wait_for_settlement` of the parent raises `TradeCancelledError`.
Seven days later the other child settles. `GET /v1/trade` and `kairn trade` then list only that child, with no `final_batch`, and `wait_for_settlement` returns, although only 6 were delivered.
A child that settled early is omitted in the same way.

**Cause.** The client waits for the children that the look-up lists. The node appears to drop each final child with the retention window, although it still finds the parent. That side was not traced in the code.

**Why it is open.** It was found late. The node should keep every child's outcome while it finds the parent. A client alone could only refuse children whose quantities do not add up, which would also refuse a long fail that has settled in full.

**Test.** `tests/known_issues/test_dated_trades_after_retention.py`.
