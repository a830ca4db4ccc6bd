# F282: at the limit of marks, an id that is marked for a counterparty cannot be held or released

Status: open

A model testing the fix of [F263](bug-F263-release-for-other-counterparty.md) found it. By the code, that fix caused it. It is minor: it needs over 2^21 queued trades, and the request reports its failure.

**Symptom.** With 2.2 million queued trades, a member ran `hold --counterparty`, which held the first 2,101,248. A release of one of those by its id then got 422, "... or the member has too many marked ids".
After `release --counterparty`, a hold of one of them by its id failed alike, single or listed, so that trade can settle unless all are held again. The limit in `docs/commands.md` counts *ids*, and fails only "further ones".
It showed in 2 of 2 runs, and not with 100,000 trades.

**Cause.** `get_or_insert_mark` (`kairn-ledger/src/admission/marked_ids.rs`) counts keys, and an instruction by id needs a second key beside the counterparty's. By the code, such an id also gets no mark for a withdrawal or for a needed match.

**Proposed fix.** Admit the key `(id, None)` beyond the limit if the id has any mark, here and in the auditor's `mark_id`. That at most doubles the table.

**Why it is open.** It changes a ledger result and the auditor, and was not built yet. The request fails with its reason, and `hold --counterparty` still holds the trade.

**Test.** `id_with_a_counterpartys_mark_can_be_held_at_the_limit_of_marks` (kairn-ledger) is expected to fail.
