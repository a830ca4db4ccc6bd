# F129: before rules 4, a standing cap settles a trade without an own record

Status: open

The model that fixed [F26](bug-F26-own-record-not-enforced.md) noted it, and a test reproduced it.

**Symptom.** The member granted a standing cap, and later set `requires_own_record`. A trade that only the counterparty submitted settled.

**Cause.** Before rules 4 the node holds such a trade when the funding call arrives. If standing caps cover every debit, funding closes before that. The node refuses only new caps.

**Proposed fix.** The node revokes the member's standing caps under this policy. That overrides a confirmed command of the back office, and still leaves a trade whose debits net to nothing.
Only matching, which needs rules 4, closes the race. It was not built.

**Test.** `standing_cap_settles_no_trade_without_an_own_record_before_rules_4` is expected to fail.
