# F251: a node that returns after its copy was active holds a released trade

Status: fixed

A model testing the fix of [F130](F130-failback-holds-released-trade.md) found it. That fix is incomplete. The trade only waits, and an event reports the hold.

**Symptom.** A node's machine failed with a conflicting row `queued`. The member started an earlier copy of the node's directory elsewhere, which `docs/member.md` allows, and held and released the trade there.
When the first node started again, it became active by itself, and its row held the trade (C27). `docs/member-api.md` says that a conflicting row "must not hold one that was released after it".
It showed in each run. If the replacement starts on an empty directory, the first node is superseded, and its promotion is checked.

**Cause.** Both directories have the same node id, so `decide_start_role` (`kairn-member/src/role.rs`) returns `Active`. `RoleManager::start` then activates the node without `check_inherited_rows`, which only a promotion calls.

**Tried and undone.** A node with queued trades, whose directory last claimed an earlier epoch than the ledger's, started as a standby. It ran `check_inherited_rows` once its books ran, and then claimed the next epoch or became superseded.
On real processes the first node then came back superseded, so its row held nothing. But the member had no active node, and an unrelated trade rolled for its cash until the end of the run, five batches later. Without the change, that trade settled.
The same happened when only the counterparty had held and released the trade. By the code, the step through the standby role also discards a funding stop that the network has not recorded.

**Why it stayed open.** The node cannot order the row and the release, and neither can the ledger or an order token. The first node may have been cut off, and have queued the row after the release. Its outbox and the ledger are then the same, and the row must hold the trade.
An order by node epochs was built once, and let that disputed trade settle ([F181](F181-earlier-release-strips-later-conflict.md)). The fix of [F250](F250-release-during-failback.md) needs a release that follows the node's check.
So only a refusal is right in both cases, and it stops all of the member's funding to avoid one reported hold. The member can release the trade again.

**Fix.** Under rules 6 a row keeps the version of its request, and the ledger ends a dispute with any later release of the same terms. The row's node epoch is below that of the copy. This chooses the other side of the ambiguity above: a row that a cut-off node takes after the release also counts as earlier ([outbox.md](../outbox.md)).

**Test.** `test_returning_node_undoes_no_release_of_its_replacement`.
