# F270: a hold file with a title or a total waits behind two statement downloads

Status: fixed

A model testing the fix of [F255](F255-queued-id-above-header.md) found it. It is a regression of that fix.

**Symptom.** Two clients had begun to download a statement of 60,000 trades, and stalled. `kairn hold --file` with the title `Holds` and one dated trade then took 20 s, until the node closed a download.
That is two default batches, in which the trade can settle. Without the title, or with the program from the start of the round, it took 0.2 s. It showed in 2 of 2 runs.
By the code, downloads that continue make it fail with 503 after 30 s, a row of totals does the same, and a large outbox is transferred in full before the hold is sent.

**Cause.** `check_skipped_rows` (`kairn/src/commands/back_office/instruction_file.rs`) calls `GET /v1/queued`, which shares the two permits of `bulk_responses` with statements.
By the code, `fetch_unsettled_trades` has the same wait for any file with a column of amounts or parties.

**Fix.** `/v1/queued` has permits of its own.

**Cost.** A file with a title or with terms still transfers the outbox before its first hold, and fails after 30 s beside two slow downloads of `/v1/queued` itself.

**Test.** `test_hold_file_does_not_wait_for_statement_downloads`.
