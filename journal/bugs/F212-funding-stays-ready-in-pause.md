# F212: funding closes early after a pause, although a debit is no longer covered

Status: fixed

A model found it, checking a lead from reading the ledger. It only delays trades.

**Symptom.** A batch waited for a buyer's answer. During a pause the buyer granted a standing cap, and revoked it. On resumption, funding closed at once, an hour before its timeout, and the buyer's authorisation was rejected. It breaks C32.

**Cause.** Two values assumed that the leader closes funding as soon as it is ready. `ShortfallSearch::is_exhausted` (`kairn-ledger/src/settlement/funding.rs`) was never cleared, and `publish_progress`
(`kairn-replica/src/pipeline/settlement.rs`) never lowered `last_funded`. The latter also outlasted a hold, a suspension, or an answer that a stop of funding removed.

**Fix.** Each command that can lower a cover resumes the search, and `last_funded` follows `is_funding_ready` both ways. Both are only advice to the leader, so no result changes, and the fix applies under any rules.

**Cost.** While a covered batch is open, such a command costs one more pass over the frozen positions.

**Tests.** `test_funding_stays_open_if_its_cover_was_revoked_during_a_pause`, and `funding_is_no_longer_ready_after_a_cover_is_lowered` (kairn-ledger).
