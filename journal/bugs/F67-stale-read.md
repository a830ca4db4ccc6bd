# F67: a node served books that lacked its own command, and reported ready while behind

Status: fixed

A model checking a record of requests found that a node confirmed a withdrawal, and then served a balance without it, when the replicas stopped between the reply and the event. A model testing the
member node found that a standby, suspended while 400,000 trades settled, answered `/readyz` with 200 and then served the balance of 25 batches before.

**Cause.** `wait_for_own_commands` discarded its 2 s timeout. Readiness compared the books only with the end of the log at the node's start.

**Fix.** After that timeout, reads of the books get 503 until the books have the command (`api/freshness.rs`). `/readyz` reads the end of the log, and waits up to 2 s for the books to reach it.
`is_ready` and the metric `ready` do the same if the books lack more than the newest statement.

**Rejected.** Failing the command, which has applied. Refusing reads whenever the books are behind the last known log index: an outage that began just after a check would end all reads.

**Cost.** One more query in each check of the network, and a wait for the next page in `/readyz`. Reads fail during an outage that began between a command's reply and its event.
A read that follows no command and no readiness check can still lag.

**Tests.** `read_fails_until_the_books_show_a_confirmed_withdrawal`, and `node_that_has_fallen_behind_is_not_ready`.
