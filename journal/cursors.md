# Event cursors across a restore

## Problem

A cursor was a log index, and a restored network uses the lost indexes again. On release 0.4.0, a cursor from after the backup got HTTP 200 and missed the new history's
settlements below it. `test_cursor_of_an_abandoned_history_gets_an_error` has the steps.

## Options

| option | result |
|---|---|
| A separate `epoch` parameter | A program that does not send it stays exposed. |
| Text, such as `7-5120` | Existing programs parse and compare cursors as integers. |
| A hash of the epoch in the high bits of 64 | It fits a `BIGINT`, but two restores can collide, and cursors no longer ascend. |
| The epoch in the high 64 bits of 128 | Chosen. It is exact and ascending, and equals the log index until the first restore, so stored cursors stay valid. |

The cost is that a program which stores cursors in 64 bits fails, visibly, after a restore.

The node reads the list of epochs after it has read the page. A check before a long poll would miss a restore during it. This adds one linearizable query to each page.

## The fork point after a lost majority

The surviving log can end with a deposed leader's entries, at indexes where the lost majority committed others. The replicas cannot tell those from entries that were acknowledged.

| fork | result |
|---|---|
| At the end of the log | Built first, and wrong. The [promise check](promise-check.md) found a back office whose abandoned cursor passed for shared: it booked a withdrawal twice. |
| After the latest snapshot of any replica, or the end of a restored backup | Built second. Safe, but up to 60 batches early: back offices reversed pages that had survived, which failed the promise check. |
| Cut the log at the commit index | Not built. It drops trades that were acknowledged, and whose commit the survivors had not yet heard of. |
| Put the entry's term into the cursor | Not built. It decides each cursor exactly, but the ledger would keep every term, and 128 bits do not hold an epoch, a term and an index. A term of the lost majority is unknown, so its cursor would still need a fork point to resume from. |
| openraft's `save_committed` | Not built. It adds a write to each commit, on the path of an acknowledgement. |
| **After the last entry that a surviving replica stored as applied** | Chosen. One thread writes 52 bytes at most every 50 ms, and syncs once per batch. |

What remains conservative is an entry that was committed, but that no survivor had applied 50 ms before it stopped, or had synced before a power loss. A client that has read it reads it again.

The stored point has the entry's whole log id, and counts only if the leader's log has that entry. An index alone would let a replica that missed an earlier restore vouch for a foreign history.

The new leader's first entry commits the tail before `BeginEpoch` is in the log. A snapshot, a backup or a commit point from that interval would make the tail pass for shared after one more
crash. So a replica whose vote is of a later epoch than its ledger stores neither, and does not serve. The leader waits up to 5 s for each voter's point; the earlier 500 ms could move the fork on a busy machine.

`kairn-replica/tests/cluster/history_epochs.rs` builds such a tail, with a `Settle` that asks for a snapshot. With the second design its first test got a fork at index 1 in place of 24,
and its second a certified snapshot of the tail. The auditor now keeps the index of each `Settle`, 8 bytes a batch, and requires the exact `last_settled`.

## A replica that falls behind before `BeginEpoch`

A replica installs a snapshot only if its own state is in that snapshot's history. Seed 10041422 cut one off after it had applied the new leader's first entries, and before `BeginEpoch`.
Its ledger still had the old epoch, at an index beyond the fork, so it stopped and reported an abandoned history.

| the replica's own epoch is | result |
|---|---|
| That of its vote | Not built. A replica that missed the restore stores the new vote before it is offered a snapshot, and would pass. |
| **That of its last entry's term, if the ledger's is earlier** | Chosen. Only a leader of that epoch can have appended the entry, and Raft's log matching covers all earlier ones. |

One case still stops a sound replica: it has applied part of the old leader's tail but no entry of the new leader, and is then cut off until the log is purged. The error's instruction repairs it.

## Ids that a restore reuses

The [independent check](promise-check.md#further-directed-runs) listed an instrument after the backup, and another one after the restore, which got the same id. A member node that had lost
nothing kept running with its cached names, and its trade in the first instrument settled in the second. A trade in a stopped node's outbox did the same.

| option | result |
|---|---|
| Never reuse an id | Not possible: the restored ledger does not know how many were lost. |
| Reload the names when the epoch changes | Not built. Queued trades already have ids, and a node that was cut off sends them before it learns of the restore. |
| **A node's process and its unanswered trades belong to one epoch** | Chosen. Each group names the epoch, in two bytes until the first restore, and the ledger rejects any other. A running node stops when the epoch ends, and none starts with unanswered trades of an earlier one. |

The runbook already had every member rebuild its node, so the stop adds no step. It deleted the books' tracking of a later epoch, and with it a window in which a request could
look up a trade number in one epoch and be signed in the next. The test of stale commands had waited for the node's answers, which a stopped node does not give. It now sends
that node's signed bytes to the restored ledger itself, and also covers a trade group and a withdrawal without a key.
