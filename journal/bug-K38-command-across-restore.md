# K38: before rules 4, a command in flight across a restore can apply to another trade

Status: open

It was on record, and a model testing the operator's tools showed it on real processes: a cancellation applied to the trade that had got the lost trade's number. It needs rules 3 or earlier, and a
member node that runs during the restore, against the runbook.

**Cause.** Earlier rules reject a command that names its history epoch, and the outbox sends it again on a new connection before the node has noticed the restore.

**Why it is open.** No fix was built. Accepting the field changes a result of those rules. Otherwise the client would have to check the epoch on each new connection, to a replica or
a gateway, before it sends anything. Activating rules 4 ends the fault.

**Test.** `command_from_before_a_restore_affects_no_other_trade_before_rules_4` is expected to fail.
