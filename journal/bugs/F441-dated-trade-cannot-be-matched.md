# F441: a dated trade cannot be matched after the retention window, even before it is due

Status: open

A model testing a dealer's week from the manual found it. Nothing settles wrongly.

**Symptom.** A trade of the 11th is due on the 19th, under a matched agreement. On the 18th the counterparty submits equal terms, and is rejected: `trade_date is outside the retention window; an earlier submission of this trade may have settled`.
The trade stays pending. Once such a trade is due, it ages as that counterparty's fail. With the default `retention_days` of 5, a T+2 trade of the Thursday before Easter is already outside the window on its settlement date.

**Cause.** The retention floor follows the trade date, and also applies to a row that matches a pending trade.

**Why it is open.** A fix changes a rule in the ledger and the auditor. Meanwhile the submitter cancels, and both submit under a current trade date, or the operator raises `retention_days` beforehand.

**Test.** `tests/known_issues/test_dated_trades_after_retention.py`. The match was accepted in 3 of 10 runs, for a reason that was not traced, so the test is marked as a race.
