# F109: `reinstate` refused a member whose 0.5.0 node implements the active rules

Status: fixed

A model testing the clients found it. The member was admitted after the activation of rules 4, and `reinstate` said that its node would stop.

**Cause.** The command required a report of rules 4, which a 0.5.0 node does not send once they are active.

**Fix.** In its answer to the operator, a replica counts a claimed node epoch as a report of rules 4, because no older node claims one.

**Test.** `a_member_whose_node_claimed_an_epoch_is_reinstated_under_rules_4_without_a_report`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs before rules 5, so the case under earlier rules cannot occur, and its test is gone.
