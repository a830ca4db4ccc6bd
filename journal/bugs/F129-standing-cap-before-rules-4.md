# F129: before rules 4, a standing cap settles a trade without an own record

Status: retired

The model that fixed [F26](F26-own-record-not-enforced.md) noted it, and a test reproduced it.

**Symptom.** The member granted a standing cap, and later set `requires_own_record`. A trade that only the counterparty submitted settled.

**Cause.** Before rules 4 the node holds such a trade when the funding call arrives. If standing caps cover every debit, funding closes before that. The node refuses only new caps.

**Partial fix.** Before rules 4, a node with this policy revokes the member's standing caps once after each start, as the documents already told the member to do. Any debit then waits for the node's holds, also while the node is down.
The simulation's checker accepts such a revocation.

**Why it is open.** Trades whose debits net to nothing need no cap, so funding still closes before the hold. A leader that always waited for the answers would slow every member with standing caps, and would not help a node that is down. Only matching, which needs rules 4, closes the race.

**Cost.** A payment above `batch_cash_limit` that such a cap covered now rolls.

**Test.** `standing_cap_settles_no_trade_without_an_own_record_before_rules_4`. `trades_without_an_own_record_or_a_net_debit_do_not_settle_before_rules_4` is expected to fail.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs before rules 5, so the trigger cannot occur. The case that was expected to fail passes, as `trades_without_an_own_record_or_a_net_debit_do_not_settle`.
