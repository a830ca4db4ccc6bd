# F309: a node that starts during an outage queues no trade

Status: open

A model testing the member node found it. It is what the fix of [F59](bug-F59-start-during-outage.md) left.

**Symptom.** The replicas are down, and a member node restarts. `POST /v1/trades` gets 503, "the member node is waiting for the cluster", where a node that was already running answers `queued`. Nothing is lost, and the back office can repeat the request.

**Cause.** A start first asks the network whether it has lost anything that it confirmed, and whether this node is still the active one. The outbox opens only after that.

**Why it is open.** No fix was attempted. A node that queued before those checks could confirm trades that it must not send: another node may have taken over, or a restore may require a new `data` directory.

**Test.** `tests/known_issues/test_start_during_outage.py`.
