# F440: a split parent omits its expired children, and counts as settled although one was cancelled

Status: fixed

A model testing a dealer's week from the manual found it. Balances, statements and the audit are right.

**Symptom.** A sale of 10 is due in seven days. The seller splits off 4, and both parties cancel that child. `wait_for_settlement` of the parent raises `TradeCancelledError`.
Seven days later the other child settles. `GET /v1/trade` and `kairn trade` then list only that child, with no `final_batch`, and `wait_for_settlement` returns, although only 6 were delivered.
A child that settled early is omitted in the same way.

**Cause.** The client waits for the children that the look-up lists. The books dropped each final child after a retention window (`late_trades.rs`), although a later child still gives the parent.

**Fix.** The books keep a split family's records while it has a pending trade, or one that ended later. Once the last has been final for a retention window, a child can be missing, and the Python client then raises `NotFoundError`.
That check alone was tried first, and refused the week test's long fail, which had settled in full.

**Test.** `tests/known_issues/test_dated_trades_after_retention.py`.
