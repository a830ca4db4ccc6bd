# F337: a match waits behind the allowance of the next batch, and its trade rolls

Status: fixed

A model testing the core read it in the code, and a model fixing [F335](F335-conflict-behind-batch-allowance.md) reproduced it. The trade only settles later.

**Symptom.** Under a matched agreement, with `max_batch_trades` of 1,000, the seller's trade is in a batch whose funding is open. The seller submits 500 trades into the next batch.
The buyer's match then stays `queued` until funding has closed, and the trade rolls. C19 says that a match before funding closes does not delay the trade. With 5 trades in place of 500, it settles.

**Cause.** That of F335: while the collecting batch is ahead of its allowance, `limit_to_batch_room` (kairn-replica/src/leader/proposal.rs) lets the leader propose no trade group, whatever its rows are.
No command other than a trade group can match, so a hold's way past the allowance does not exist for it.

**Why it stayed open.** No fix was built. The leader would have to exempt groups with `adds_no_trade` from the allowance, in a third queue that keeps their fair share and their window.
The node would have to send delayed matches ahead with that flag, which needs a fence for each row that is signed already. Unlike conflicts, matches are half of all rows, and under overload every group is delayed.
So those fences would keep discarding the member's groups in the leader's queue. That risks more than one roll does.

**Fix.** Under rules 6 an unmatched trade is in no batch, so it cannot roll. It joins the batch that is collecting at its match. The allowance can still delay the match, but not past that batch's `Freeze` unless the batch is full.

**Test.** `match_after_a_burst_into_the_collecting_batch_settles_in_that_batch` (kairn-member).
