# F142: `kairn queued` on a replaced node listed trades that already had an answer

Status: fixed

A model reading the failover's code found it. It was not shown on real processes.

**Cause.** A superseded node drops a queued trade when its stream shows the new node's answer, but `/v1/queued` did not wait for the stream. The runbook submits that list again, so a trade that
the new node had reported as rejected could be accepted.

**Fix.** A node that is not active answers 503 until it has caught up after its start. It then also waits for the present end of the log, if it can reach the network.

**Test.** `node_that_is_not_active_lists_queued_trades_only_once_it_has_caught_up` (kairn-member).
