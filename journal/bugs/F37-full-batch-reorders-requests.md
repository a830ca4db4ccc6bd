# F37: a full batch reordered requests

Status: fixed

A model testing the member node found it. A later request took the counterparty's limit in 13 of 24 attempts.

**Cause.** The client gave each refused group its own back-off, so the next batch took whichever came first.

**Fix.** `Client::submit_in_order`, which the outbox uses, sends no group while an earlier one is refused. Once that has its answer, the others go together.

**Not covered.** Two groups that are both in flight for the first time, with the batch's close between them in the log. Only the ledger could order those, by a field that names the predecessor ([F128](F128-groups-in-flight-at-close.md)).

**Cost.** One more round trip after a refusal.

**Test.** `groups_that_a_full_batch_refuses_keep_their_order`.
