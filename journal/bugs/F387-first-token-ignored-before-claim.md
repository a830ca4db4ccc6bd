# F387: a starting node ignores a submission's first token

Status: fixed

A model found it with [F386](F386-earlier-request-overrides-row-before-claim.md). The trade only waits. No release had it.

**Symptom.** A conflicting row held a trade, the member released it, and the node restarted. The client repeated the row with `First-Order-Token` before the node had claimed its epoch, and the row held the trade again.

**Cause.** The row got the lower of the first token's version and its own, which was 0 before the claim. The claim then gave it the new epoch.

**Fix.** Before the claim, the row takes the first token's version. The claim lowers a version that is in its future, which the ledger would reject with the whole group.

**Test.** `test_repeated_conflict_does_not_hold_a_released_trade`.
