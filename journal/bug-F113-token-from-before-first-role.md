# F113: an order token from before a node's first role survives another node's takeover

Status: open

A model testing the fix of [F106](bug-F106-stale-token-renewed.md) found it. That fix caused it.

**Symptom.** A node started during an outage, and issued an order token. The standby was then promoted. A delayed `POST /v1/promotion` with that token undid the failover.
Likewise, a delayed `PUT /v1/funding` at a node that started on an empty directory lifted a stop that the previous active node had confirmed since, and the next trade was paid.
`docs/member-api.md` says that a takeover makes every token stale.

**Cause.** `RequestOrder::record_epoch` sets `first_position` to 0 for the first role of a process. So every earlier token is valid in that epoch, whoever has claimed one or signed a command meanwhile.

**Proposed fix.** Keep those tokens only if the node becomes active and the previous epoch was its own directory's: its stored role is active, and `NodeView` has its node id. Otherwise call `take_position`.

**Tests.** Both tests in `tests/known_issues/test_startup_token.py` are expected to fail.
