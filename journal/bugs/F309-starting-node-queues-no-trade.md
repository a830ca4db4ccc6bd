# F309: a node that starts during an outage queues no trade

Status: fixed

A model testing the member node found it. It is what the fix of [F59](F59-start-during-outage.md) left.

**Symptom.** The replicas are down, and a member node restarts. `POST /v1/trades` gets 503, "the member node is waiting for the cluster", where a node that was already running answers `queued`. Nothing is lost, and the back office can repeat the request.

**Cause.** A start first asks the network whether it has lost anything that it confirmed, and whether this node is still the active one. The outbox opens only after that.

**Why it stayed open.** No fix was attempted. A node that queued before those checks could confirm trades that it must not send: another node may have taken over, or a restore may require a new `data` directory.

**Fix.** A node stores the directory's names. If it was active in its last run, it opens its outbox before it reaches the network. It is then like a running node that is cut off: after a takeover it lists the rows and sends none, and after a restore it stops.

The API listens before that, so on a loaded machine one request still got 503 in two of three runs. A submission now waits up to 5 s for the outbox to open.

**Test.** `tests/regressions/outbox/test_start_during_outage.py`.
