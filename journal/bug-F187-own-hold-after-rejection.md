# F187: after a restore, a trade that its submitter had held settles if it was first rejected

Status: open

A model testing the fix of [F158](bug-F158-rejected-trade-returns-on-trust.md) found it. That fix protects only the counterparty.

**Symptom.** Both parties had submitted a trade, and the buyer held it. The restore lost the trade and the seller's agreement. In step 6 the buyer's row was rejected, so its hold in step 7 got 404. None of its trades was `queued`,
so it resumed funding in step 8, and the operator resumed. The seller then followed steps 3 to 8, and submitted the trade. The buyer submitted it again, as step 6 demands. That matched it, and it settled before the buyer repeated its hold, three batches later.
Nobody missed a step. It breaks C21 across the runbook, and "A step of the runbook that a member misses delays a trade instead of settling it". It showed in 2 of 2 runs, and not if the backup has the agreement. By the code, a limit does the same.

**Cause.** Step 8 of `docs/backup.md` waits only for `queued` trades. `IdMark::NeedsMatch` (`kairn-ledger/src/admission/marked_ids.rs`) asks for both submissions, and both parties make them. No hold can precede the trade.

**Why it is open.** Step 6 now has such a member stop funding until it has held the trade again, but a member that forgets this still pays. A real fix needs a hold that can precede its trade, as [F36](bug-F36-queued-trade-cannot-be-held-in-pause.md) does. It was not built.

**Test.** `test_own_hold_survives_a_resubmission_after_a_missing_agreement` in `tests/known_issues` is expected to fail.
