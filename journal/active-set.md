# The active set: restarts after the loss of a site

## Problem

Five replicas ran on three sites. After the loss of a site with two of them, one orderly restart of a follower stopped the network until the operator listed the lost ones: 35 s without an
acknowledgement, in 4 of 4 runs. That restart is the first step of any patch. [Rejoin](rejoin.md) must poll the silent replicas, because an entry may have been committed on them and on the restarted one, whose disk may be old.

[K7](bugs/K7-restarted-majority-waits.md) said that no safe fix exists. Its argument needs the silent replicas to count in a quorum, and survivors that serve between the loss and the restart can end that.

## Rules that lose commits

A randomised model of Raft, Rejoin and changes of membership came first. It ran each variant 200,000 times. The replicas are A to E.

| variant | counterexample | failed runs |
|---|---|--:|
| Remove the silent replicas by joint consensus | E campaigns during its removal. A and B vote, roll back, rejoin without E, and commit with D. C's vote then elects E. | 144 |
| Demote them first, with openraft's rule for campaigns | The same: a demoted voter campaigns until it learns of the commit. | 136 |
| One entry for each change | The polls shrink before the change commits. | 4,739 |
| A majority of the smaller set commits | A and B commit, and both roll back. | 522 |
| Any three of five commit, and only the polls shrink | A, D and E commit, A rolls back, and A, B and C restart. | 234 |
| The same, but an omitted replica abstains | Stale memberships block every election. | 59 |
| An orderly stop leaves a record on the disk | The record is restored with the disk. | 214 |
| Two named peers witness an orderly stop | None, but it recovers only one orderly restart at a time. | 0 |
| **The rule of `kairn_coordinator::active_set`** | None in 4,000,000 runs. | 0 |

## On openraft, and beside release 0.6.0

That model encoded three voters as the joint membership AB, BC, and demoted the others to learners, and then removed them. Much of a replica reads Raft's voters, though: the revocation of keys, the clocks,
the comparison of histories, the copies of history. All of those mean the operator's five. So a reduced membership has four sets: AB, BC, the polled replicas, and all five. Any three voters are a majority of the last two,
which therefore change no quorum. That has three more effects.

- The entry, the snapshot and the poll's report keep their formats, and 0.6.0 computes the same quorums from them. No rules version is needed.
- The leader keeps replicating to an omitted replica, so one that returns needs no step before it catches up.
- openraft takes every replica for a voter. `network.rs` drops an inactive replica's vote requests, which also covers a transfer of leadership.

A replica of 0.6.0 has no such guard, and as leader it would restore all voters with one entry. The leader therefore reduces nothing unless each voter's last answer showed support. That is not enough, because a
silent replica may be going back to 0.6.0. So a replica with a reduced membership refuses a vote request that does not claim support, and Rejoin polls all five if any answer lacks it.

## What the first model left out

| | rule | checked by |
|---|---|---|
| Unsynced writes, paged copies | None needed. | The model. |
| Snapshots | A report reads the end of the log and the membership under one lock. It used to read the snapshot first, and could pair a new log with an old membership. | The model has them as long appends. Random faults on the real crate have the rest. |
| Generations | None needed: three of five include a polled replica, which knows the new process. | A test on the real crate with two processes. The model has one process for each replica. |
| Epochs | Rejoin polls all five if a report is of another epoch, or if it may accept a loss. The checks for rival epochs count all replicas. | Tests of single polls, and the simulation's restores. |
| Lost disks | It refuses at three of five, and an omitted replica's silence is no loss. Counted for each set, two empty disks would have been a lost majority. | Tests of single polls, and on the real crate. |
| The operator's changes | The leader first restores all five by the same two steps, for which the silent ones need not answer. Each entry names the membership that it replaces, so the two kinds of change cannot interleave. | The model takes arbitrary steps. Random faults on the real crate remove and add a replica. |

`cargo test -p kairn-coordinator --test active_set_model` runs the real `Rejoin` and `ActiveSet` in that model. It found no violation in 100,000 seeds, each of which ends with the loss of a site and restarts of the survivors.
800 further seeds of `keeps_acknowledged_entries_while_the_active_set_changes` passed on the real crate.
The simulation passed 600 new seeds, but reaches a reduced set rarely: in 300 of them, 11 of 194 losses of a site omitted both of its replicas, because the other faults leave few seconds with a majority.
`experiments/planted-defects` has seven defects of these rules. The random schedules find four within 100 seeds. They miss the single entry in 1,000 seeds, which a script finds, and two are in the real crate's guards.

## Timing

A replica is silent once no replica has heard it for 15 s. Each counts that by itself, so an election does not restart the count, and only while it has a majority: otherwise the end of an outage would omit whichever
replica answered last. Polls carry who else has answered, so a link that only the leader lacks omits nobody.

The first model promoted a replica once it had rejoined. It is now promoted at its first acknowledged heartbeat, when it has floors but may still be catching up. Safety does not depend on the time of a step, and a voter that
lags is what the network had before. Waiting would keep the set reduced for the whole download of a snapshot.

## Cost

| | simulated, round trip 2 ms; 20 ms | real processes, 20 ms |
|---|--:|--:|
| From the end of a partition until all five vote | 48 to 98; 75 to 125 ms | 0.6 and 1.1 s |
| The same, if the two restart | 98 to 148; 225 to 275 ms | 0.9 and 1.0 s |
| From the restart of one, two or three survivors to the next commit | 3.0 to 3.3 s | 3.3 s without an acknowledgement, for one |

The real processes ran at 3,200 trades/s on a host with a load average above 100, and the set was reduced 17.0 to 17.4 s after the site was cut off: an answer is passed on as recent for 3 s.
With the real 0.6.0, the set stayed whole while a replica last seen on it was silent. Two omitted replicas that returned on 0.6.0 were taken back, and the other three then went back too.

A restart waits 1 s for the omitted replicas in each poll. That could be cut short, but an omitted replica that answers can only add a better log.

**The network is less available than before in one case:** omitted replicas run again, and before a leader has taken them back, fewer than three voters remain. That is inherent: A, B and C can restart alone only if nothing commits without them.
In the first model, after a completed removal, 6,100 of 42,200 combinations of further faults improved, and 3,300 became worse.

`kairn bench` ran into that window by itself. It paused two other replicas as soon as two omitted ones reported that they served, while a slow disk still delayed the entry that took them back.
An inactive replica now reports itself serving only once it votes again, which is what every runbook waits for.

The operator then starts the missing voter, on an empty disk if necessary. Letting `lost_replicas` restore the omitted voters was rejected. If the listed voter returned and the other two rolled back, those three would restart without the later
commits, although only two disks had lost them. So that way out needs a new history epoch.

Beyond assumption A1, the rollback of all three survivors to the time of the reduced set loses later commits without notice, unless an omitted replica answers their polls. Before, Rejoin waited for those.

## Not done

- Three and seven replicas keep the old rule. Two of three would need no new encoding, but no model has checked it.
- The operator's own removal of a replica is still a joint change, so the first counterexample above applies to it in principle. It needs two disks to roll back during one election in that change.
