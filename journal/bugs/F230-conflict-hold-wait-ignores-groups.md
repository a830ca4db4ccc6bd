# F230: a confirmed conflict hold was still missing from the next read

Status: fixed

The model that fixed [F202](F202-delayed-bulk-cancel.md) found it, when the test of F198 failed once.

**Symptom.** A submission reported `is_counterparty_trade_held`, and the next read showed the trade without a hold, or not at all.

**Cause.** The fix of F198 waits for the books as a command does, but that barrier left out every trade group. Its test passed because a command of the node's start was usually still unbooked.

**Fix.** The barrier includes a group that held a trade.

**Test.** `read_fails_until_the_books_show_a_confirmed_conflict_hold` (kairn-member) now lets the books catch up first, and then always failed without the fix.
