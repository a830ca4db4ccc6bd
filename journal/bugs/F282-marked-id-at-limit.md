# F282: at the limit of marks, an id that is marked for a counterparty cannot be held or released

Status: fixed

A model testing the fix of [F263](F263-release-for-other-counterparty.md) found it. By the code, that fix caused it. It is minor: it needs over 2^21 queued trades, and the request reports its failure.

**Symptom.** With 2.2 million queued trades, a member ran `hold --counterparty`, which held the first 2,101,248. A release of one of those by its id then got 422, "... or the member has too many marked ids".
After `release --counterparty`, a hold of one of them by its id failed alike, single or listed, so that trade can settle unless all are held again. The limit in `docs/commands.md` counts *ids*, and fails only "further ones".
It showed in 2 of 2 runs, and not with 100,000 trades.

**Cause.** `get_or_insert_mark` (`kairn-ledger/src/admission/marked_ids.rs`) counts keys, and an instruction by id needs a second key beside the counterparty's. By the code, such an id also gets no mark for a withdrawal or for a needed match.

**Fix.** At the limit, an id that has a mark still gets its own mark, and its first one for a counterparty. The second case is the same mistake: a hold for a counterparty failed for an id that was released by id. The auditor's `mark_id` does the same.

**Rejected.** Counting ids instead of marks, which lets one id have a mark for each member.

**Cost.** A member can have up to two more marks for each of its 2^21 marked ids. An id that is marked for one counterparty gets no mark for a second at the limit, and that instruction reports its failure.

**Test.** `marked_id_can_be_instructed_in_either_way_at_the_limit_of_marks` (kairn-ledger). No test runs the auditor at the limit.
