# F274: a release for a counterparty counts the trades that it let settle as failed

Status: open

A model testing the fixes of [F243](bug-F243-counterparty-release-leaves-hold.md) and [F265](bug-F265-release-of-queued-reported-failed.md) found it. It is minor: the report is wrong, and no payment is.

**Symptom.** A member holds its 400,000 queued trades with one counterparty, and releases them while the network accepts 100 a batch. The report has a `failed_count` of 100 to 500, although each trade was held, and this
release let it settle. As in F265, the member must conclude that its confirmed hold had failed. It showed in 3 of 3 runs, once with 200,000 trades, and not during a pause.
The request must last for about a batch interval, so batches of 10 s need millions of queued trades, or slow books.

**Cause.** From the code: since the fix of F243, `instruct_rejected_rows` (`kairn-member/src/api/id_holds.rs`) sends `SetCounterpartyHold` first, which also lifts the holds of the rows that are still queued.
A row that is accepted after it, and before its `SetIdHolds`, is released. But the new mark remains, so `instruct_selected_ids` takes the trade as not released, and it fails if it is reserved or final by then.

**Proposed fix.** For a release, send `SetCounterpartyHold` last, after the marks and the pending trades. Then wait for the books, and release the trades with the counterparty that were accepted with a hold meanwhile.
Or count a trade as released if it was in the selection, and its number is not below the next trade number at that command.

**Why it is open.** It was found shortly before the release, and neither proposal has been tried. The first reorders the commands that decide which trades are held, and the second needs a trade number that the receipt of
`SetCounterpartyHold` lacks. A mistake in either could leave a trade held or hide a failure, which is worse than a count that is too high.

**Test.** `test_release_for_a_counterparty_counts_each_released_trade`, a race.
