# F274: a release for a counterparty counts the trades that it let settle as failed

Status: fixed

A model testing the fixes of [F243](F243-counterparty-release-leaves-hold.md) and [F265](F265-release-of-queued-reported-failed.md) found it. It is minor: the report is wrong, and no payment is.

**Symptom.** A member holds its 400,000 queued trades with one counterparty, and releases them while the network accepts 100 a batch. The report has a `failed_count` of 100 to 500, although each trade was held, and this
release let it settle. As in F265, the member must conclude that its confirmed hold had failed. It showed in 3 of 3 runs, once with 200,000 trades, and not during a pause.
The request must last for about a batch interval, so batches of 10 s need millions of queued trades, or slow books.

**Cause.** From the code: since the fix of F243, `instruct_rejected_rows` (`kairn-member/src/api/id_holds.rs`) sends `SetCounterpartyHold` first, which also lifts the holds of the rows that are still queued.
A row that is accepted after it, and before its `SetIdHolds`, is released. But the new mark remains, so `instruct_selected_ids` takes the trade as not released, and it fails if it is reserved or final by then.

**Fix.** A release sends `SetCounterpartyHold` after the marks of the queued trades (`release_rejected_rows`). A row that is accepted before its mark is thus still held, and is released by its number.
A rejected row can now be accepted with its hold during the request. So the node then waits for the books, and adds the held trades with the counterparty that the selection lacks. It adds none if a later instruction for the counterparty has superseded the command.

**Rejected.** Counting a trade as released by its number, which needs a new receipt.

**Cost.** A release for a counterparty waits for the books once more, and reads the member's instructed trades.

**Tests.** `release_for_a_counterparty_counts_each_released_trade` and `release_for_a_counterparty_includes_a_rejected_row_that_is_accepted_meanwhile` (kairn-member).
