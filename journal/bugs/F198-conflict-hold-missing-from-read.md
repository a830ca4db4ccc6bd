# F198: a confirmed conflict hold was missing from the next read

Status: fixed

**Found by** a model testing the members' figures.

**How it showed.** A submission reported `is_counterparty_trade_held`, and the read that followed showed the trade without a hold.

**Cause.** Commands wait until the books show them. Submissions do not, although one of them can hold a trade.

**Fix.** A submission that holds a trade waits for the books as a command does.

**Cost.** Such a response comes up to 2 s later.

**Test.** `read_fails_until_the_books_show_a_confirmed_conflict_hold` (kairn-member).
