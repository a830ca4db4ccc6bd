# Rejoin: restarting from an old or empty disk

## Problem

Raft assumes that a disk never goes backwards, and a replica cannot tell a current disk from an old
one. In the library evaluation, an erased replica that voted at once lost 10 acknowledged entries in
50 of 50 seeds, and one that accepted appends at once let two leaders commit in 50 of 50.

## The rule

A starting replica refuses Raft messages until it has a vote floor and a log floor: from a leader
that commits an entry for it, or from two consecutive polls of every other voter. It votes only once
its durable log reaches the log floor. With no leader, it copies the log from the best replica.
`kairn_coordinator::rejoin` decides, and `kairn-consensus` does the I/O.

Of five replicas, those that the [active set](active-set.md) omits need not answer.

## Choices

- **Keep the lowest log floor, not the newest.** The first design replaced the floor at every poll.
  Under a busy leader that floor moves as fast as the log. Any one floor is sufficient, so the lowest
  is kept.
- **Copy page by page, not atomically.** A page replaces only entries that conflict with it, as a
  leader's append does, so an interrupted copy loses nothing and no second log is needed. The model
  copies one entry per step and restarts between steps.
- **No nonce.** gRPC over TLS binds a response to its request.
- **No voting by floor.** A replica could vote at once for any candidate whose log reaches its floor,
  which would remove the copy. It was not built: a replica must catch up before it votes.
- **A corrupt log is a lost disk.** The whole log is abandoned, and its files stay until the next such
  event. The flag is durable until the replica has rejoined, so a half-filled disk still counts
  towards the refusal for a lost majority.
- **Two operator overrides.** `lost_replicas` stops the wait for a dead replica. A
  [permission that applies once](backup.md#a-restore-begins-a-history-epoch) starts from the best
  remaining log after the loss of a majority.

## The resume file, and why it is gone

Until 0.4.0 a replica wrote its vote and last log id to tmpfs before each reply, and a restart whose
disk covered that record skipped Rejoin. The guess was that an old disk cannot bring an old record with
it. A machine image does. With three replicas, one down and one crashed, a replica from such an image
elected a leader with the stale one: a settled trade vanished, and its batch got two certificates.

| option | why not |
|---|---|
| Put the boot id in the record | A container image or a copy within one boot has the same id. |
| Write it only at a clean stop, and delete it at the start | An image is typically taken of a stopped replica. |
| Accept it for a few seconds only | Safety would rest on one clock, which an image also restores. |
| Accept it if a majority confirms it | The confirming majority is the stale one in the case above. Asking everybody is Rejoin. |
| **Delete it** | Chosen. Anything that one machine stores can be restored with its disk. |

Only the last was built. The model has the shortcut as a mutation, and finds the conflicting commits.

The cost is availability: if restarts leave no running majority while another replica is down, the
cluster waits for that replica, or for `lost_replicas`. A reboot always had that cost.

## A process resumed from a memory image

It never starts, so it never rejoins. Each answer to a poll carries a counter, and each poll, twice a
second, returns the caller's newest one. A process that receives a count from its own future stops. That
needs a peer that has run since after the image, and a vote can precede its poll, so it narrows the case
and does not close it. The system offers nothing better: a jump of the wall clock against the monotonic one
is also what a wrong clock looks like, and that must not stop a replica.

## Empty disks everywhere

They used to start a new cluster under the same network id, with the same terms and log ids as the old
one. They now count as a lost majority if any replica has the file `<data_directory>.served`, or the
genesis is over seven days old by the majority's clocks. The file covers a young network, and the age
covers replaced machines. An explicit command for the first start would be exact, but adds a step to every
installation.

## Model check

`cargo test -p kairn-coordinator --test rejoin_model` runs the real `Rejoin` in an abstract Raft. A
restart gives a current, truncated, old or empty disk, and may not destroy the last copy of a
committed entry; a restart of every replica counts as one. Every state must have agreement on
committed entries, no rejoined replica without an entry that it acknowledged, and a fault-free
schedule that commits again.

| replicas, term, log length, restarts (`KAIRN_MODEL_BOUNDS`) | states | result |
|---|--:|---|
| 3, 2, 3, 1 (in the tests) | 168,551 | holds |
| 3, 1, 2, 2 (in the tests) | 53,760 | holds |
| 3, 3, 3, 1 | 1,237,488 | holds |
| 3, 2, 2, 2 | 1,880,888 | holds |
| 3, 1, 3, 3 | 5,062,404 | holds |
| 5, 1, 2, 2 | | not finished in 240 s |
| 5, 4, 5, 6, random paths (in the tests) | 100,000 | holds |

| part removed | result | steps |
|---|---|--:|
| vote floor | two leaders commit different entries | 9 |
| log floor | the same | 9 |
| one replica's answer | the same | 7 |
| the leader's commit | the same | 7 |
| Rejoin after a restart that a local record vouches for | the same | 6 |
| second poll | a rejoined replica lacks an entry that it acknowledged | 7 |
| later floors | stall | 6 |
| log copy | stall | 4 |

The model omits snapshots, and membership changes other than a [forced promotion](bugs/F232-intact-voter-blocks-promotion.md). It has a lost majority, and [added replicas](bugs/F277-loss-accepted-without-added-replicas.md), only as initial states.
Cluster tests on the real crate cover each. Those also run random kills, power losses, disk failures,
old and empty disks, partitions and snapshots under load: 2,000 seeds of 60 steps passed
(`KAIRN_CONSENSUS_SEEDS=1000..1500`, and the same from 2000, 3000 and 4000).

`--test pipeline_model` checks the real scheduler and ledger across one leader change, with a stale
view and a skewed clock: 68,346 states. Letting the new leader inherit the timers fails it.

**Wrong guess:** that the cluster tests showed the vote floor and the vote gate to be necessary. They
passed with either removed, so a test now sends single messages to a replica below its floor.

## Assumptions

- For each committed entry, some replica that answers still has it, or a majority reports a lost disk. If every holder returns with an
  *old* disk, the replicas have no evidence left. Member nodes detect it by their certificates.
- No replica process is resumed from a memory image after it has run further.
- In a network's first seven days, some replica keeps its `.served` file or its disk.
