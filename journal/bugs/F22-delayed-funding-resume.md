# F22: a delayed `funding resume` undid a confirmed stop

Status: fixed

A model recording clients' requests found it. The member was debited 700,000 after its stop had succeeded.

**Cause.** The ledger orders commands by sequence, but the node assigned the sequence when a request arrived.

**Fix.** A client gets an order token before each call, so the token's position says when the call began (`request_order.rs`). Under the outbox's lock, the node records
the position of each change that it signs, by subject, and refuses a change whose subject has a later one with another value. The table is bounded: it evicts the
oldest positions, and refuses every request from before them.

**Rejected.** Reusing the token of the last response, and repeating the request when it is stale. That saves a round trip, but a caller that still waits for its
delayed request would then repeat it over the later one. Idempotency keys do not help, because the node has never seen the delayed request.

**Cost.** One more request to the node for each command. A client without the header, or a 0.5.0 node, has the old behaviour.

**Tests.** `delayed_command_or_funding_setting_is_superseded_by_a_later_one`, and `clients/python/tests/test_delayed_requests.py`.
