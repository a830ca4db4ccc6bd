# F34: at the quota with one defaulter, a member's trades with everybody stayed `queued`

Status: fixed

Models testing the member node and overload found it. One refused row was enough, and a suspension of the defaulter did not help.

**Cause.** The outbox merged rows for different counterparties, never split a refused group, and counted refused groups against its windows.

**Fix.** After `PendingQuota` the outbox sends a `Fence`, and reads its stream up to it. The open groups then can never apply, so signing their rows again cannot bring
[K3](K3-rejected-trade-settles.md) back. The rows move to one lane per counterparty (`outbox/lanes.rs`). A lane sends one row, and doubles that with each answer, so a full quota
costs one refused row outside the windows. While a quota or a full batch refuses, a task looks for rows with the id of a pending trade (`outbox/known_trades.rs`). At a quota it holds the
trade of a conflicting row itself, under rules 4 too, and under rules 5 sends such rows in their own groups. F33 and F35 need that.
A fence follows each such hold. Without it, a row that was already signed was superseded by the hold, and its answer said that nothing was held; the simulation found that.

A lane's records are written again as the log grows, or one waiting row would keep the log from being purged. `Record::Dequeued` assumed one queue, and is now only read.

**Rejected.** Signing a part of the group under the same sequence, which needs no fence: the node would have to track two commands for one sequence. Keeping refused groups signed:
a trickle of rows would leave 100,000 open commands.

**Cost.** Each split stops the member's other trades until the stream shows the fence, which is a few hundred milliseconds. The search takes up to a fifth of a core while rows are refused.
Rows in lanes count against the outbox's 5,000,000. A restart could reorder a lane's rows, until [F116](F116-restart-reorders-lane-rows.md) was fixed.

**Tests.** `rows_beyond_a_pair_quota_delay_no_other_counterparty_and_keep_their_order`, `row_that_was_split_from_a_refused_group_is_not_accepted_after_its_rejection`,
`match_passes_the_rows_that_a_quota_refuses` and `conflicting_row_holds_its_trade_while_it_waits_behind_a_refusal`.
