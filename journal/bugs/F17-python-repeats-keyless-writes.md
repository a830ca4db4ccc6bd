# The Python client repeated writes that have no idempotency key

Status: fixed

**Found by** two models, one testing the clients and one checking library assumptions.

**Symptom.** After one lost response, a single `instruct_counterparty_trades("cancel", bic)` cancelled a trade that was submitted after its first attempt.
A release lifted a later hold, and `set_funding_enabled(True)` undid a later stop.

**Cause.** `Transport.send_request` repeated every request. Its docstring required an idempotent one, and three callers did not meet that.

**Fix.** The default is reversed: a write that may have applied is repeated only if it has a key, or its caller declares it idempotent (trades). Otherwise the call raises
`OutcomeUnknownError`. A refused connection, 408, 429 and the node's own `unavailable` are still retried, because they changed nothing. To make that true of
`PUT /v1/funding`, the node now answers 504 for every failure after it has taken the setting; a takeover at that point used to give 409.

**Rejected.** A key for bulk instructions: one instruction is several commands over a selection that is computed on arrival, so one stored result cannot cover it.

**Cost.** These calls no longer ride out a lost response. During an outage, `set_funding_enabled` raises after the node's 5 s, instead of after `timeout_seconds`.

**Test.** `test_write_without_a_key_is_not_repeated_once_it_may_have_applied` in `clients/python/tests/test_failures.py`.
