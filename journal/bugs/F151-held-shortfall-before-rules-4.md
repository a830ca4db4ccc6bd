# F151: before rules 4, a held trade stays in the shortfall

Status: fixed

A model testing the fix of F68 found it.

**Symptom.** On a network with rules 3, a trade rolled for lack of 100, and was then held. `/v1/pending` kept the shortfall of 100, also after a deposit of 100, and the warning `uncovered` stayed (I17, C33).
Later trades that settled did not clear it. A suspension of the counterparty has the same effect. It showed in 3 of 3 runs, one of them with replicas of 0.4.0. Under rules 5 the hold clears it.

**Cause.** Before rules 4, `verify_batch` (`kairn-member/src/books/verification.rs`) replaces the shortfalls only if `is_informative`. A withheld trade is not retried, so no later batch has an earlier trade.
The fix of F68 added its second condition, an empty net, only to the branch of rules 4.

**Fix.** The API gives no shortfall unless a trade that is not withheld has a reason of the member's own. It knows the suspensions, which the books do not.

**Cost.** A read scans the pending trades up to the first such trade, if the books have a shortfall.

**Test.** `test_held_trade_leaves_the_shortfall`.
