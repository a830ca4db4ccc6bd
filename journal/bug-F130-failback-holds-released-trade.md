# F130: a conflicting row of a superseded node holds a released trade at the failback

Status: fixed

The model that fixed [F25](bug-F25-queued-conflict-undoes-release.md) noted it, and a test reproduced it.

**Symptom.** A conflicting row was `queued` at a node that was cut off. The standby took over, and the back office held and released the trade there, without submitting the row again. The first node was promoted again, and its row held the trade.
The trade only waits, and an event reports the hold.

**Cause.** A promoted node signs its inherited rows under its new epoch, so they follow the release.

**Fix.** While the outbox has inherited rows, it notes each release in the stream, with the trade's date and id from the books. A row of an earlier node epoch with that date and id loses its conflict flag, also on disk.
A chunk has one flag, so the row moves to a new chunk at the end of the queue. That changes no answer, because the ledger already has its id.

**Rejected.** Dropping the row as answered: `kairn queued` would no longer tell the back office of it.

**Test.** `conflicting_row_of_a_superseded_node_undoes_no_release_at_the_failback`.
