# F147: Python's retry of a conflicting submission undoes a confirmed release

Status: fixed

A model testing the Python client found it.

**Symptom.** A conflicting row held the counterparty's trade, and its response was lost. The member released the trade, with exit code 0. The same `submit_trades` call then held it again: the events were hold, release, hold,
and the trade did not settle. I24 says that a request applies at most once, C27 that a delayed command undoes no later release, and `docs/python.md` that a delayed attempt never overrides a later call.
It showed in 3 of 3 runs. On a silent connection the window is the socket's timeout, and for a `queued` row the time between two attempts.

**Cause.** The node refuses the retry with `stale_order_token`, as the fix of F25 intends. But `Transport.send_request` (`clients/python/src/kairn/transport.py`) then takes a new token, because a submission's is renewable,
and sends the row with its conflict flag again. By the code, `ApiClient::send_submission` (`kairn-member/src/api/client.rs`) does the same for a `kairn submit` that was delayed past a release.

**Fix.** Each submission gets its own token. When a client replaces that, it also sends the first one, as `First-Order-Token`. The node drops the conflict flag of each row whose trade it has released since,
so the retry gets its answer and holds nothing.

**Rejected.** An error code that ends the call: a restart also makes the token stale, and a retry must survive that. One token for all of a client's submissions: a release from before the call would then suppress a hold.

**Cost.** One more request to the node for each submission request.

**Across a restart.** The releases are in the node's memory, so a retry that reached another process still held the trade again. That process cannot order the two: the release may also precede the call, and then the trade must be held.
So it does neither. If a row conflicts with a pending trade that may have been released, the request gets 409 `conflicts_with_release` and takes nothing (`released_conflicts.rs`). Python raises `OutcomeUnknownError`.
The books supply the trades, because their checkpoint keeps an entry for each pending trade that has had an instruction.

Rejected for that: the status `unknown` for the row, which Python repeats until the trade has settled, and then reports as an ordinary rejection. An `ApiError` in Python, after which each caller of a combined request repeats it with a new token.
A log index in the token, with each release's index in the checkpoint: it would spare some callers the error, and needs a new stored format.

It costs this: the retry waits for the books of the new process. It also gets the error if the release came before the call, or if only the counterparty has instructed the trade.

**Tests.** `test_retry_of_a_conflicting_submission_undoes_no_release`, for Python and the command line, and `tests/regressions/instructions/test_unordered_conflict.py` for the restart.
