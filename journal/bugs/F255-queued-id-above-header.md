# F255: a hold file silently skips a queued trade whose id is above the header

Status: fixed

A model testing the fix of [F36](F36-queued-trade-cannot-be-held-in-pause.md) found it. It is minor.

**Symptom.** A sorted hold file has the lines `EQ:1`, `trade_id` and `EQ:2`. If `EQ:1` is accepted, the file is refused: "the row precedes the header". If it is `queued`, the line counts as a title,
the command holds `EQ:2` and exits with 0, and `EQ:1` is not held (I9). It showed in 2 of 2 runs. It needs an id with a colon or a space, or without a digit. By the code, a trade that was rejected after a loss of data is skipped too.

**Cause.** `check_skipped_rows` (`kairn/src/commands/back_office/instruction_file.rs`) asks only `get_trade`, which answers 404 for a trade that is not accepted.

**Fix.** The skipped lines are also compared with the queued trades.

**Cost.** A file with a title or a total lists the outbox. The id of a trade that was rejected after a loss of data is still taken for a title.

**Test.** `test_queued_id_above_the_header_refuses_the_file`.
