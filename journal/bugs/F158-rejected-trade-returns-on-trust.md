# F158: after a restore, a disputed trade that was first rejected for a lost agreement settles

Status: fixed

A model testing the fix of [F137](F137-late-resubmission-settles-disputed-trade.md) found it. That fix is incomplete.

**Symptom.** After the backup, the seller granted the buyer a trusted agreement, and held a trade of the buyer that it never accepted. After the restore, the buyer followed steps 3 to 8. Its trade was rejected for the
missing agreement, so none was `queued`, and it resumed funding. The operator resumed. The seller then followed steps 3 to 8, and its hold got 404. Step 6 says that the rejected trade "must be submitted again once the
counterparty has done step 5". The buyer did so, the trade was accepted on trust, and the seller delivered. Nobody missed a step.
It breaks C21 across the runbook, and the changelog's "A step of the runbook that a member misses delays a trade instead of settling it". It showed in 2 of 2 runs, and not if the backup has the agreement.
By the code, a limit that was raised after the backup, and a counterparty that was admitted after it, do the same.

**Cause.** `Admission::execute_member_command` (`kairn-ledger/src/admission/commands.rs`) removes the submitter from `recovering_members` at `ReportFundingEnabled`. Step 8 of `docs/backup.md` waits only for `queued` trades, not for rejected ones.

**Fix.** The ledger remembers the id of each row that it rejects for an agreement, a limit or a suspension while the submitter recovers. Such a trade is unmatched whenever it is accepted. The auditor mirrors that. Limits are the common case, because nothing settles in the pause to make room.

**Rejected.** A match for every trade of the loss's date would end trust for the rest of that day.

**Cost.** The set shares the limit of [F159](F159-repeat-revives-withdrawn-trade.md). A row that the node rejects by itself, for an unknown member or instrument, is not remembered; the operator lists those again in step 1.

**Test.** `trade_that_was_rejected_during_the_recovery_is_unmatched_later` (kairn-ledger), and `test_held_trade_does_not_settle_if_it_is_resubmitted_after_a_missing_agreement`.
