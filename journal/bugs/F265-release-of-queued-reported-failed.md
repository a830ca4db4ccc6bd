# F265: a release of a queued trade can be reported as failed although it applied

Status: fixed

A model testing upgrades found it. It is minor, and the fix of F36 caused it.

**Symptom.** A member holds a `queued` trade, and releases it while the network accepts it. The release applies, and the trade settles because of it. But the request gets `rejected` (`is not an unsettled trade of the signer`, or
`is in a batch whose funding has closed`), or a failure in a bulk report. A rejection promises that nothing changed (C25), and such a trade has no `instructed` event, so the member must conclude that its confirmed hold had failed.
It showed in 5 of 581 releases of queued trades with batches of 200 ms, and in 2 of 4 runs of the test. It did not for accepted trades. Without the release, 747 of 747 held trades stayed pending. With longer batches it needs a close within about 250 ms of the acceptance, or slow books.

**Cause.** From the code: `instruct_selected_ids` (`kairn-member/src/api/id_holds.rs`) sends `SetIdHolds`, and then asks which ids are accepted. It cannot tell whether a trade was accepted before or after the mark, so it waits for the books and instructs the trade again.
If the mark had released it, the trade can be reserved or final by then, and that second result replaces the first.

**Fix.** A single release learns the order from the receipt of `InstructId` ([F242](F242-queued-release-applies-twice.md)). A bulk release asks whether its mark still exists: only an acceptance after it ends it, and such a trade needs no second command.

**Rejected.** Counting every final trade as released: the queued repeat of a trade that settled long ago would count too.

**Cost.** One more query if a trade was accepted meanwhile. If the id also has a mark for another counterparty, a bulk release can still count as failed.

**Test.** `bulk_release_that_lets_a_queued_trade_settle_counts_as_applied` (kairn-member).
