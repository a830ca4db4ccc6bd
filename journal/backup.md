# Backup and restore

## Problem

A lost majority of disks needs a copy from outside the cluster. The copy must be taken under load, say
exactly where it ends, and be known to restore. A replica's files change while it runs, and its history
grows without bound, so the copy must be incremental.

## Options

Only the last was built; the others were rejected on paper.

| option | why not |
|---|---|
| Copy a running replica's directory | The log, the manifest and the files change during the copy. A lagging replica's copy silently lacks acknowledged trades. |
| Snapshot and history only | It ends up to 60 batches ago. Forcing a snapshot still omits the collecting batch, whose trades are acknowledged, and needs a `Settle`, so it fails while no batch closes. |
| A learner that is stopped for each backup | It costs a replica, and changes Raft's membership. |
| **Pull a certified snapshot, the log up to a read index, and the history** | Chosen. |

The read index gives the promise: every command acknowledged before the start. The client is an auditor,
because that role may already read everything and write nothing. Snapshot files and history chunks are
immutable, and use the code with which replicas repair each other. The log tail is copied whole each
time: it is bounded by the snapshot interval, and reusing it would need a proof that it is the same history.

One function copies and verifies, for `backup`, `--verify-only` and `restore`. It walks the certificates
from the genesis, so the snapshot's signers are not taken from the snapshot itself, and it replays the
tail through both ledger stages.

## Measurements

`kairn bench --rate 40000 --batches 8`, five replicas, release build. The 32-core machine was shared, with
a load average of 70 to 130, so wall times are upper bounds and the effect on latency was not measurable.
Each is one run.

| step | trades so far | received | wall | user CPU |
|---|--:|--:|--:|--:|
| first backup (no snapshot yet) | 1,059,555 | 44 MB | 8.3 s | 1.6 s |
| second (no snapshot yet) | 1,702,970 | 66 MB | 10.2 s | 2.9 s |
| third (first with a snapshot) | 2,436,349 | 288 MB | 16.0 s | 1.2 s |
| `--verify-only` | 2,436,349 | | 2.9 s | 1.0 s |
| `restore` | 2,436,349 | | 3.9 s | 1.4 s |

The result held 174 MiB of history, 107 MiB of state and index, and 14 MiB of log. That run does not show
the incremental case; a test checks that an existing chunk is not copied again. A fourth backup was
killed after 0.7 s, and the third still verified.

A rolling restart of all five replicas at the same rate took 6.0 s. All 3,200,000 trades settled in their
first batch, the audit passed, and the longest gap in acknowledgements during it was 36 ms.

## Wrong guess: a higher term is enough

A disk that missed the restore holds a history that the cluster has abandoned. The first design only made
the restored term the Unix time, so that such a disk could not win an election, and expected Raft to
repair it as a conflict.

A rehearsal showed otherwise. With a snapshot at batch 57 of the old history, the replica joined, reported
`serving`, and stayed at batch 57 with a lost trade in its state while the others reached 104. openraft
treats every index up to the commit index as matching, and the ledger ignored each later `Settle` as out
of phase. It would have answered reads wrongly.

The higher term does make this detectable: the current leader's log cannot have a higher ballot at or
below an applied index. A follower that sees one now stops, and it refuses a read index that shows the
same. The term is now raised whenever a lost disk starts with `allow_lost_majority`, because that path
abandons entries without any restore.

If the leader has purged its log past the old snapshot, it sends a snapshot, and the
replica would get the right state but keep the abandoned history chunks. It therefore
[compares its last settled digest](safe-defaults.md#changed-in-the-third-review) with the sender's first.

## A restore begins a history epoch

In 0.4.0 a restored cluster closed its overdue batch at once. A trade that both parties had cancelled after
the backup settled before they could cancel it again. And `allow_lost_majority = true`, if left in
`replica.toml`, accepted every later loss silently.

The first entry after a loss is now `BeginEpoch`, which pauses settlement. The difficulty is to guarantee that
when the replica that accepted the loss crashes, or another one is elected.

| option | why not |
|---|---|
| `kairn restore` appends the entry | A lost majority has no restore, and separate restores would write different entries. |
| A flag in the metadata, which the leader reads | A surviving replica may lead, and has no flag. |
| **The epoch is part of the Raft term** | Chosen. A majority stores the term before anybody leads, and Rejoin's vote floor spreads it. |

An epoch is the Unix time in seconds, and its terms start at a million times that. A counter would repeat
when one backup is restored twice. The factor keeps terms exact in JSON. A million elections within one epoch
would begin the next, and pause settlement needlessly.

A setting cannot apply once: the record of its use would be on the disks that the next loss destroys. The
permission is therefore a file in the data directory, which a rejoin deletes and a loss takes with it.

## Other choices

- A restored disk counts as lost, so a restored majority needs that permission. Counting it as an
  old disk would need no flag, but would drop acknowledged trades without anyone's consent.
- Members do not continue by themselves. A lost certificate was a final settlement, and what follows is
  the association's decision.
- Every run verifies all stored history. That is linear in its size; skipping old chunks is the first
  thing to add when it becomes too slow.
