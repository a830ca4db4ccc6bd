# F318: a bulk hold that is in progress at a key rotation waits 30 s, and then fails

Status: fixed

A model testing the fix of [F287](F287-hold-file-behind-projections.md) found it. It is not a regression: 0.5.0 has it too. It is minor, and needs no fault.

**Symptom.** `kairn hold --counterparty` began just before `kairn rotate-key`, which took 0.1 s. The hold waited 30 s, three default batches in which its trades can settle, and then failed with "the member node is reading its event stream".
The node had been ready all that time, and the documents say that it keeps running (M18). The test failed in each of its runs, with this program, the one from before F287's fix, and 0.5.0, and passes without the rotation.
A projection waits in the same way: with commands in progress, all of 15 threads that read it were blocked by one rotation. By the code, `--file`, releases, cancellations and statements have it too.

**Cause.** `ApiState::get_current_node` (`kairn-member/src/api/state.rs`) waits up to `NETWORK_TIMEOUT` for the cursor of the node that it took first. The rotation stops that node, so its cursor never advances.
`Context::wait_for_progress` does not end when the node stops.

**Fix.** `wait_while_running` (`api/freshness.rs`) also ends when the node stops. `get_current_node`, `wait_for_accepted_trades` and `wait_for_archive` use it, so the request gets at once what it got at the timeout: 503, like a request that arrives during the rotation.
A long poll of `/v1/events` is unchanged. It returns an empty page after the caller's own `wait_ms`.

**Rejected.** Returning the next node from `get_current_node`: a statement keeps the node that it took earlier, and would present that node's outdated books as current.

**Cost.** None. The caller must still repeat the request, which the Python client does itself.

**Test.** `waits_for_the_books_and_the_archive_end_when_the_node_stops` in `kairn-member/src/api/freshness_tests.rs`.
