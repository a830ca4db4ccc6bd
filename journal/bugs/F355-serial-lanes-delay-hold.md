# F355: after 16 fences for conflicts, a full batch delays the next conflict by 0.1 s for each counterparty

Status: fixed

A model testing the fix of [F353](F353-stale-groups-reorder-rows.md) found it. That fix caused it. It needs no fault, but a rare sequence: 16 spaced conflicts during one delay,
an unflagged group for many counterparties ahead of them, and then a full batch before any group has an answer. The script fills the batch by lowering `max_batch_trades`.

**Symptom.** Behind the batch allowance, a member queued one unflagged row for each of 60 counterparties, and then 22 conflicting rows, one at a time. The batch became full, and it submitted one more conflicting row.
Funding closed 3 s later, and the disputed trade settled. C20 says that the row holds it. With 40 counterparties, the hold took 4.4 s. It took 0.7 s after 4 earlier conflicts, and under 0.3 s with the program from before the fix of F335.
It showed in 3 of 3 runs. The trade was held with 4 earlier conflicts, and with that earlier program. Only the first conflict waits, because its answer ends the limit.

**Cause** (from the code). Only an answer resets `conflict_fence_count`. At `BatchFull`, `split_main_groups` moves the open group's rows to one lane for each counterparty. `is_limited_by_fences` (kairn-member/src/outbox/known_trades.rs) then allows one unrefused group,
and `wait_for_refusal` marks each lane's group as refused only after 100 ms. `send_groups` serves the lanes before the main queue, so the conflicting row stays there until every lane has been refused.
Under rules 5, `handle_refused_rows` sends no hold at `BatchFull`, and sends ahead only the rows of lanes. `has_delayed_group` sees no group that is 200 ms old.

**Fix.** `handle_refusal` resets the count, as an answer does.

**Test.** `member::refusal_of_one_group_ends_the_limit_on_the_others`. The finder's script holds the trade with the fix.
