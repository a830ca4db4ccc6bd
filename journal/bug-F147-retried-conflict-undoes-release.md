# F147: Python's retry of a conflicting submission undoes a confirmed release

Status: open (fixed, except across a restart of the node)

A model testing the Python client found it.

**Symptom.** A conflicting row held the counterparty's trade, and its response was lost. The member released the trade, with exit code 0. The same `submit_trades` call then held it again: the events were hold, release, hold,
and the trade did not settle. I24 says that a request applies at most once, C27 that a delayed command undoes no later release, and `docs/python.md` that a delayed attempt never overrides a later call.
It showed in 3 of 3 runs. On a silent connection the window is the socket's timeout, and for a `queued` row the time between two attempts.

**Cause.** The node refuses the retry with `stale_order_token`, as the fix of F25 intends. But `Transport.send_request` (`clients/python/src/kairn/transport.py`) then takes a new token, because a submission's is renewable,
and sends the row with its conflict flag again. By the code, `ApiClient::send_submission` (`kairn-member/src/api/client.rs`) does the same for a `kairn submit` that was delayed past a release.

**Fix.** Each submission gets its own token. When a client replaces that, it also sends the first one, as `First-Order-Token`. The node drops the conflict flag of each row whose trade it has released since,
so the retry gets its answer and holds nothing. A first token of another process precedes every release of the present one.

**Rejected.** An error code that ends the call: a restart also makes the token stale, and a retry must survive that. One token for all of a client's submissions: a release from before the call would then suppress a hold.

**Cost.** One more request to the node for each submission request.

**Limit.** The releases are in the node's memory. If a node restarts after the release, and before the retry of a call that began earlier, the row holds the trade again. See [F130](bug-F130-failback-holds-released-trade.md).

**Test.** `test_retry_of_a_conflicting_submission_undoes_no_release`, for Python and the command line.
`tests/known_issues/test_retry_across_restart.py` shows the limit, and is expected to fail.
