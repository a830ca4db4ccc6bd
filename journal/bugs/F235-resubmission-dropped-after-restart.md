# F235: a restart drops a queued resubmission of a rejected trade

Status: fixed

A model testing the member node suspected it from the code, and another reproduced it on the in-memory cluster.

**Symptom.** A trade is rejected, and submitted again while a newer row waits for its group. The node restarts before it signs them. The newer row is sent, and the resubmission is gone, although it was in the durable outbox.

**Cause.** A restart removes each row that the stream has answered from its chunk's `first_sequence` on. `TradeQueue::push_trades` set that only for a chunk's first row, so the earlier rejection counted as the answer to a row that joined later.

**Fix.** Each row that joins a chunk raises `first_sequence`. No row of that chunk has been signed, so none loses its answer. A new node epoch begins a new chunk, because the epoch of `first_sequence` decides how a padded id is treated.

**Rejected.** A new chunk for each sequence: chunks are not split, so the groups of a backlog would be smaller.

**Test.** `resubmission_that_joins_an_older_chunk_survives_a_restart` (kairn-member).
