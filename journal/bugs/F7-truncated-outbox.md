# F7: damage to the end of the outbox silently lost `queued` trades

Status: fixed

A model testing the member node found it. After a truncation the node was ready, with no warning, and 20 of 20 trades were gone.

**Cause.** The only evidence of a sync was the marker after the record, so damage that reached the end looked like a torn write.

**Fix.** Before it answers `queued`, and when it stops, the node writes the log's end index to `durable-outbox-end`. A start with a shorter log fails, and says how to go on.
The file is removed once every trade has an answer.

**Rejected.** The checkpoint's `outbox_end_index`: no checkpoint is written during an outage.

**Cost.** One more file replacement for each `queued` response. A partial copy of a directory that has this file and an older outbox no longer starts by itself, because it has lost queued trades too.

**Test.** `node_refuses_to_start_if_the_end_of_the_outbox_is_lost`.
