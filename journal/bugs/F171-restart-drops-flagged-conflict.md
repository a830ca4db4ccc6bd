# F171: a restart drops a flagged conflict whose unflagged copy was answered

Status: fixed

A model reading the member node found it. It was reproduced on the in-process cluster, not on separate processes.

**Symptom.** A conflicting row was queued with `holds_conflicts=false`, and again with `true`. The first got its answer, and the node crashed. After the restart the second was gone, and the disputed trade was not held.

**Cause.** `AnswerTracker` took any recorded copy of a row for its answer, whatever the flag.

**Fix.** `ConflictingTerms` for an unflagged copy does not answer a flagged row. The ledger has that id, so sending the row adds no trade.

**Rejected.** The flag as a part of the key: a row would then be sent again after any rejection of its other copy, and could be accepted (M14).

**Cost.** 8 more bytes for each inherited row during a start.

**Test.** `restart_keeps_a_flagged_conflict_whose_unflagged_copy_was_answered` (kairn-member).
