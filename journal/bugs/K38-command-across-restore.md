# K38: before rules 4, a command in flight across a restore can apply to another trade

Status: fixed

It was on record, and a model testing the operator's tools showed it on real processes: a cancellation applied to the trade that had got the lost trade's number. It needs rules 3 or earlier, and a
member node that runs during the restore, against the runbook.

**Cause.** Earlier rules reject a command that names its history epoch, and the outbox sends it again on a new connection before the node has noticed the restore.

**Fix.** A node that starts before rules 4 asks for the history epoch on each new `Submit` stream, after the server's first response and before it sends a command. A restore ends every stream, also
at a gateway, which then drops the stream's commands. So one check covers all that the stream carries.

**Rejected.** Accepting the epoch field under earlier rules changes their results.

**Cost.** One more round trip when such a node opens a stream. The runbook still stops member nodes first, because those of 0.5.0 lack the check.

**Test.** `command_from_before_a_restore_affects_no_other_trade_before_rules_4`. The script on real processes now releases the new trade, because an incomplete cancellation after a restore holds it.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs before rules 5, so the case under earlier rules cannot occur, and its test is gone.
