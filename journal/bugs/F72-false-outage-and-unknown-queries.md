# F72: `status` reported a false outage, and queries failed during an upgrade

Status: fixed

A model testing recovery found these. With a second replica added to a single one and not started, `status` said that nothing settled. With replicas of 0.4.0 in the
cluster, `supply`, `movements` and `operator backlog` often failed with "cannot decode".

**Cause.** `status` counted the ledger's replicas, not the voters. The client took one replica's refusal of a query as final.

**Fix.** A serving majority of the voters is enough; missing signers have their own outage (F2). The client sends a query that one replica does not know to the others, and otherwise says that the upgrade is incomplete.

**Cost.** If no replica knows a query and one is silent, the refusal takes 1 s.

**Tests.** `status_reports_no_outage_while_a_single_replica_waits_for_a_second` and `query_that_one_replica_does_not_know_goes_to_the_others`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). Replicas of 0.4.0 are no longer supported. Both fixes and their tests remain, because later releases add queries too.
