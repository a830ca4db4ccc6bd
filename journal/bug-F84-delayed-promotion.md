# F84: a delayed `promote` undid a later failback

Status: fixed

A model testing the member node found it. The node that the back office used became superseded.

**Cause.** The request did not say which node epoch it was to replace.

**Fix.** The [order token](bug-F22-delayed-funding-resume.md) has the node epoch. A node claims the next epoch only if the ledger's is still that one.

**Not covered.** `promote` on the active node claims no epoch, so it does not stop another node's promotion that is in transit.

**Test.** `delayed_promotion_undoes_no_later_one`.
