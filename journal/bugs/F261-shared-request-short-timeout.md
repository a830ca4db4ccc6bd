# F261: with a short timeout, one thread's queued trade still fails other threads' Python calls

Status: fixed

A model testing the fix of [F204](F204-combined-submission-blocks.md) found it. It is minor, and nothing is lost.

**Symptom.** 64 threads shared a client with `timeout_seconds=2`, and one call in eight had a trade for a counterparty at its quota. 36 to 77 of the other 112 calls raised `OutcomeUnknownError`, although the node had answered their rows at once.
It breaks "the other threads get their results after 2 s" (`docs/python.md`), and showed in 3 of 3 runs. With a timeout of 5 s no call failed.

**Cause.** `_submit_combined` (`clients/python/src/kairn/client.py`) asks the node to wait for the constant `SHARED_TIMEOUT_MS`, so the socket's timeout ends first.

**Fix.** A shared request waits for at most half of `timeout_seconds`.

**Test.** `test_shared_request_is_answered_before_a_short_timeout`.
