# F59: a node that started during an outage dropped `funding stop`, and an unused one could not queue trades

Status: fixed

A model testing the member node found both. After the dropped stop, the node paid 7,000,000.

**Cause.** The API needed a started node for a stop, and a start waits for the cluster. Only requests loaded the directory of names.

**Fix.** The process keeps such a stop in memory and in `funding-stop-early`, and makes it a local stop before the funder runs (`funding/early_stop.rs`). The file has the first
sequence of the next node epoch, so an old copy undoes no later resumption. A start loads the directory.

**Not covered.** A node that started during the outage still cannot queue trades, and says so with 503. That is F309.

**Tests.** `stop_applies_if_the_node_is_still_waiting_for_the_cluster` and `node_that_has_served_no_request_queues_a_trade_and_lists_its_conflict_flag`.
