# F162: a file with terms cannot hold or cancel a queued trade

Status: fixed

A model testing the fix of [F36](F36-queued-trade-cannot-be-held-in-pause.md) found it. That fix is incomplete.

**Symptom.** During a pause, a trade was `queued`. `kairn hold --file` with the columns `trade_id,amount` and the right amount exited with 1: `the member has no such pending trade`. The trade settled after the resumption.
`cancel --file` does the same, also with the rows of the file that was submitted. With only the id and date, the trade is withdrawn.
It breaks C34, and "A bulk instruction does the same" in `docs/member-api.md`. The message says that there is nothing to hold. It showed in 2 of 2 runs for each instruction.

**Cause.** `read_instruction_file` (`kairn/src/commands/back_office/instruction_file.rs`) compares the terms with `fetch_pending_trades` only, and does not send a row that no pending trade confirms.

**Fix.** The file is also compared with the queued trades.

**Cost.** Such a file reads the outbox once.

**Test.** `a_file_with_terms_cancels_a_queued_trade` (kairn).
