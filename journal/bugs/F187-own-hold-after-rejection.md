# F187: after a restore, a trade that its submitter had held settles if it was first rejected

Status: fixed

A model testing the fix of [F158](F158-rejected-trade-returns-on-trust.md) found it. That fix protects only the counterparty.

**Symptom.** Both parties had submitted a trade, and the buyer held it. The restore lost the trade and the seller's agreement. In step 6 the buyer's row was rejected, so its hold in step 7 got 404. None of its trades was `queued`,
so it resumed funding in step 8, and the operator resumed. The seller then followed steps 3 to 8, and submitted the trade. The buyer submitted it again, as step 6 demands. That matched it, and it settled before the buyer repeated its hold, three batches later.
Nobody missed a step. It breaks C21 across the runbook, and "A step of the runbook that a member misses delays a trade instead of settling it". It showed in 2 of 2 runs, and not if the backup has the agreement. By the code, a limit does the same.

**Cause.** Step 8 of `docs/backup.md` waits only for `queued` trades. The mark `needs_match` (`kairn-ledger/src/admission/marked_ids.rs`) asks for both submissions, and both parties make them. No hold could precede the trade.

**Fix.** The hold of step 7 finds the rejection's mark with the query `MarkedDates`, and sets the hold of [F36](F36-queued-trade-cannot-be-held-in-pause.md) on it. A mistyped id still gets 404.
A hold of all trades with a counterparty would have succeeded and missed the rejected ones, which the node does not know. After a restore it therefore also sends `SetCounterpartyHold`, which covers each earlier mark.

**Rejected.** A step that has the member stop funding until it has held the trade again: a member that forgets it still pays. Scanning the marks for a counterparty: one command could occupy `Admission` with 2^21 of them.

**Cost.** The counts of an instruction for a counterparty omit rejected trades. A file with terms cannot be checked against one, so that row fails, as does the hold of a row that the node itself rejected for an unknown name.

**Test.** `test_own_hold_survives_a_resubmission_after_a_missing_agreement`, for four forms of the hold; `counterparty_hold_applies_only_to_earlier_marks` (kairn-ledger); `restore_with_rejected_trade` in `tools/rehearse_runbooks.py`.
The ledger's test failed without the counterparty's hold, and also if that covered later marks. The Python test failed without `MarkedDates`, and without `SetCounterpartyHold`.
