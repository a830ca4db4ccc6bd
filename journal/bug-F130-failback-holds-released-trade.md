# F130: a conflicting row of a superseded node holds a released trade at the failback

Status: open

The model that fixed [F25](bug-F25-queued-conflict-undoes-release.md) noted it, and a test reproduced it.

**Symptom.** A conflicting row was `queued` at a node that was cut off. The standby took over, and the back office held and released the trade there, without submitting the row again. The first node was promoted again, and its row held the trade.
The trade only waits, and an event reports the hold.

**Cause.** A promoted node signs its inherited rows under its new epoch, so they follow the release.

**Proposed fix.** The node tracks the releases that the stream shows after a row was queued, and clears that row's conflict flag. The stream names a released trade by its number, and the outbox has only ids, so this needs the books.
It was not built. Submitting the old node's `kairn queued` to the new one, as the manual says, avoids the bug.

**Test.** `conflicting_row_of_a_superseded_node_undoes_no_release_at_the_failback` is expected to fail.

**Tried and undone.** The outbox dropped the conflict flag of each row from an earlier node epoch than a release of its trade. A cut-off node can queue such a row after that release, and the disputed trade then settled ([F181](bug-F181-earlier-release-strips-later-conflict.md)). The stream cannot order the two, and this bug only makes a trade wait.
