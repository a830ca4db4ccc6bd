# F330: after a key rotation, a long poll of the events misses funding calls

Status: fixed

A model testing the Python client found it. It is minor, and needs no fault. The fix of [F318](F318-hold-waits-for-replaced-node.md) left this wait unchanged, as harmless.

**Symptom.** A back office followed its events with `follow_events`, and answered each `FundingCalled` with `authorise_batch`. After `kairn rotate-key`, which took 0.1 s, it got no event for 20 s.
With batches of 3 s, the member missed six funding calls, each late answer was rejected, and its trade rolled six times (3 of 3 rotations; 0 of 2 without one). With the default interval that is two calls, and six with `wait_ms=60000`.
M18 says that the node keeps running, and `wait_ms` is the time "to wait for the cursor to advance", which it had. `kairn events --follow` has the same wait. No event is lost.

**Cause.** `list_events` (`kairn-member/src/api/events.rs`) waits for the progress of the node that it took first. The rotation stops that node, so its cursor never advances.

**Fix.** When its node stops, the poll waits for the next one, checks the cursor there, and continues, all within `wait_ms`. A request that arrives during the rotation still gets 503.
`POST /v1/commands` had the last long waits of this kind: for the books to reach the node's claim, for a fence before rules 4, and for `requires_own_record`. It now gives its 504 when the node stops, instead of after 30 s.

**Rejected.** An empty page at the stop: the caller's next request would arrive during the rotation, and `kairn events --follow` exits on that 503.

**Cost.** None.

**Test.** `long_poll_continues_on_the_next_node` and `command_that_waits_for_a_claim_ends_when_the_node_stops` in `kairn-member/src/api/freshness_tests.rs`.
