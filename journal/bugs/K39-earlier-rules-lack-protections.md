# K39: earlier rules lack protections

Status: retired

**Found by** a model reading the records of release 0.5.0.

**How it showed.** Before rules 4 there is no matching, no conflict hold, no standby and no order of delayed commands. [Commands](../../docs/earlier-releases.md#earlier-rules) lists what each version lacks.

**Cause.** Replicas of two releases must compute the same results, so a change of a result waits for its activation, and that waits for every member.

**Why it is open.** The fix is the activation. Applying the new results earlier would make replicas diverge during an upgrade.

**Test.** `member_can_require_matching_before_rules_4` (kairn-ledger), which is expected to fail.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). An upgrade starts from rules 5. A restored older backup still has its rules, but no member node runs under them, and its runbook suspends every member until the activation. The test is gone.
