# F297: a delayed cancellation by id cancels a trade that was submitted later

Status: fixed

A model testing the member node suspected it, and another reproduced it on real processes. The fix of [F202](F202-delayed-bulk-cancel.md) covered only `--counterparty`.

**Symptom.** `kairn cancel --file` was delayed in transit. A trade with a listed id was then submitted and accepted, for example after a rejection and a correction. The delayed request cancelled it, which is final. A single `cancel` did the same, and during a pause
either withdrew the later row. It breaks "a request that is delayed on its way to the member node overrides no later one" (`docs/guarantees.md`). It showed in each run.

**Cause.** The node recorded when the last submission with each counterparty began, but nothing for an id.

**Fix.** The node keeps the ids of its latest submissions (`recent_submissions.rs`). After it has selected a trade, a cancellation with an order token skips it if a submission of it began after that token. A single cancellation gets 409 `superseded`, or 404 for a queued row.

**Rejected.** The barriers of rejected ids miss a first submission, and a cancellation sets them itself when it withdraws a conflicting row. Refusing each cancellation whose token precedes an evicted submission would refuse those of a busy member, whose trades would then settle.

**Cost.** Up to about 10 MB in the node, and one copy of 8 bytes for each row. A cancellation fails if a repeat of the trade's submission overtakes it, and must be sent again.
A cancellation that is delayed past about a million later rows, or 100,000 later requests, is not protected. Nor is one against a single submission of more rows than that.

**Tests.** `test_delayed_cancellation_of_a_file_skips_a_later_submission` and `test_cancellation_by_id_applies_only_to_an_earlier_submission`.
