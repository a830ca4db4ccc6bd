# F112: on an old disk, a restart drops a funding stop that the node took during an outage

Status: fixed

A model testing the fix of [F59](F59-start-during-outage.md) found it.

**Symptom.** A node started on an old copy of its directory, and could not reach the cluster. `funding stop` said that it would answer no funding call. After a restart, still during the outage,
it paid for the next trade. It needs a `funding resume` in a node epoch after that of the copy. Without the restart, or on the current disk, the stop holds.

**Cause.** `EarlyStop::request_stop` stores the first sequence after the node epoch in `last-run`, which is out of date on an old disk. The earlier resumption has a higher sequence, so it
counts as a later one, and lifts the stop.

**Fix.** The file holds a random id for each stop. The node that first finds an id sends the stop with that id as its request key, before any other setting. So a stop applies
exactly if the ledger lacks its key, whatever the age of the disk.

**Rejected.** Always applying the file lets an old copy bring back a lifted stop. Comparing times depends on two clocks, and a wrong one would drop the stop.

**Limit.** A copy of the file still stops funding if its stop never reached the ledger, or did so before rules 4. That pays nothing, and `status` shows it.

**Tests.** `stop_during_an_outage_survives_a_restart_on_an_old_disk` and `stop_applies_if_the_node_is_still_waiting_for_the_cluster` (kairn-member).
