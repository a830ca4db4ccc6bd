# F204: one thread's queued trade fails the Python calls of other threads

Status: fixed

A model testing the Python client found it. It is [F34](F34-pair-quota-blocks-outbox.md) again, in the client.

**Symptom.** 64 threads shared a client, as `docs/python.md` recommends. One counterparty was at its quota, and one call in eight had a trade with it.
Of the 112 calls with a trade for a healthy counterparty, 81 blocked for the whole `timeout_seconds` (60 s by default) and raised `OutcomeUnknownError`, although the node had accepted their trades at once.
So one defaulter stalls the back office's submissions to everybody. It breaks "only the rows for a counterparty that is at its quota wait" (`docs/member.md`) with I25. Nothing is lost. It showed in 3 of 3 runs, and not if the queued trades use another client.

**Cause.** `RequestCombiner.send_items` (`clients/python/src/kairn/combiner.py`) gives all callers of a combined request one future. `_submit_until_answered` returns only once every row has an answer, and discards the answers when it raises.
Four such requests also keep all permits, so from then on every call waits 20 ms and is combined with others.

**Fix.** The combiner sends a request once. If it has several callers, the node responds within 2 s. Each caller then repeats only its own `queued` or `unknown` rows, with that request's order token.

**Rejected.** A timeout of 500 ms for every request: the repeat of a queued row is answered `duplicate`, so any short delay would have changed the status of new trades.

**Cost.** A call that shares a request with a queued trade takes 2 s. A new trade of a shared request that waits longer than that comes back as `duplicate`, as it did after 30 s.

**Test.** `test_queued_trade_fails_no_call_of_another_thread`.
