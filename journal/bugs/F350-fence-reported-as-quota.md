# F350: while the node fences a delayed conflict, it reports a quota that is not reached

Status: fixed

A model testing the fix of [F335](F335-conflict-behind-batch-allowance.md) found it. That fix caused it. Only a message is wrong.

**Symptom.** A member with 1,200 pending trades submitted a conflicting row every 0.5 s behind the batch allowance. In 284 of 1,011 answers, the `reason` of a `queued` row was
"the network refuses for now: the submitter has max_pending_trades unsettled", and `/v1/status` listed the same as a problem. Nothing had been refused. `member-api.md` says that `reason` "says why it waits", and `backup.md` advises raising the quota in that case.
It showed in 3 of 3 runs, and never without the delay or with the program from before the fix of F335.

**Cause.** `Outbox::get_status` (kairn-member/src/outbox/handle.rs) reports `PendingQuota` whenever a fence is pending. `hold_conflicts` now also fences without a refusal. A fence lasts until the stream shows it, which takes up to 250 ms on an idle network.

**Fix.** The status reports the quota only if a lane exists or an open group was refused. During any other fence, it says that the network has not yet admitted the member's earlier trades.

**Test.** `member::hold_for_a_delayed_row_reports_no_quota`.
