# F123: a member that authorised the worst case of its call was excluded

Status: fixed

**Found by** a model comparing the documents with each other.

**How it showed.** A member bought for 1,000, and its counterparty submitted a sale of 700 that the member never matched. The call's `worst_case_cash` netted the two. The member authorised that amount, the sale rolled, and the purchase rolled too. Any counterparty can cause that under the default, matched agreements.

**Cause.** The frozen positions count every trade that a batch acknowledged, and the worst case was computed from them.

**Fix.** The member node adds what the unmatched sales of the call would pay, where the pair's credit does not absorb it. That needs no new rules. The projection already left those receipts out. The `FundingCall` of the wire keeps the frozen figure, which the auditor checks.

**Cost.** A read of the calls scans the batch's match states, and the pending trades if a sale is unmatched. With a backlog, the figure is an upper bound.

**Test.** `test_worst_case_of_a_call_covers_the_roll_of_an_unmatched_sale`.
