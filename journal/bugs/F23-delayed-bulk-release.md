# F23: a delayed or interrupted bulk release lifted a later hold

Status: fixed

Models testing the clients found it in three ways: the request was delayed in transit, waited for lagging books, or was still being signed after Ctrl-C. The held trade settled.

**Cause.** A bulk instruction got its sequences late, so the ledger took it for newer than a single hold.

**Fix.** Each command of a bulk instruction leaves out the trades that have a later instruction, by the positions of [F22](F22-delayed-funding-resume.md). A request without a token
has the position of its arrival, so the two cases inside the node need no new client. A hold by a conflicting row counts too. A repeat for one counterparty supersedes
the delayed request, which would select newer trades.

**Rejected.** Reserving all sequences at the start: the selection is not known until the books are current, and 256 unanswered sequences would block a funding answer.
Ending the request when its caller leaves misses a silent connection.

**Cost.** One hash and one table entry for each instructed trade, with at most 524,288 entries. F292 raised that limit.

**Test.** `delayed_bulk_release_skips_the_trades_that_were_held_later`.
