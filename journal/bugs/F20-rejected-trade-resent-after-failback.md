# F20: a trade that the standby got rejected settled after a failback

Status: fixed

A model testing the member node found it. The old node read the rejection, lost its link, was restarted and promoted, and sent the trade.

**Cause.** The outbox removes answered trades only after the change of role, which takes five queries. Meanwhile the node stored a checkpoint past the answers, and a restart
reads nothing before that.

**Fix.** The node stores no checkpoint while its stream has shown a claim that its role does not reflect. Trades that are queued in that time are tracked too.

**Rejected.** Marking the trades as inherited at the claim, which would leave their callers without an answer.

**Test.** `replaced_node_never_sends_a_trade_that_was_rejected_at_the_new_node`.
