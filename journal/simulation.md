# Deterministic simulation

## Problem

The promises must hold under combinations of faults that nobody thinks of. Runs on real processes take
seconds per fault and do not repeat, so a rare failure there cannot be studied. We wanted the production
replica and member code under thousands of fault schedules a minute, with each failure reproducible from
one number.

## Options

| Option | Assessment |
|---|---|
| A model of the protocol | We have one for rejoin and the pipeline. None of the bugs below is in the modelled logic: each is in the code around it. |
| turmoil or madsim | Not tried. We needed our own faulty disk either way, and tonic already runs over our in-memory connector. |
| tokio on one thread, with paused time and `Builder::rng_seed` | Chosen. It needs `--cfg tokio_unstable`, and no change to the nodes beyond `Environment` and `Connector`. |

The trace digest covers every answer and fault with its time, and the number of task polls. It was equal
across processes at the first attempt, because the nodes had been written to the rule from the start.

Three choices matter more than the runtime:

- **Simulated threads take time.** With inline workers, a write and its fsync happen in one poll, and the
  stages never lag. `Environment::thread_delay` pauses a named worker before each poll.
- **Each seed draws its own settings and a subset of the fault kinds**, so some runs repeat two kinds twenty
  times, and tiny segments, caches and snapshot intervals put every boundary within a 10 s run.
- **Progress means that every trade settles.** Four of the five bugs showed only as a lack of
  progress.

## Bugs found

| Seen in | Symptom | Cause and fix | Regression test |
|---|---|---|---|
| at least 4 of 100 seeds | Settlement stops, for up to days | A `Freeze` from a leader whose clock had jumped ahead moved the next close as far. The ledger could recover at the next `Freeze`, but no leader proposed one. The scheduler now waits at most one interval, unless the operator set the close. | `only_the_operator_can_delay_a_freeze_beyond_the_interval` |
| at least 2 of 100 | A corrupt history chunk is never repaired | `ReadHistory` read the chunk directly, and bypassed the code that marks it missing. | `auditor_read_of_a_corrupt_chunk_starts_its_repair` |
| 2 of 3,000 | A follower never catches up | The leader had a flipped bit in an index file that it never read, and offered that file in every snapshot. The follower now reports it; the leader verifies it and is rebuilt. | `leader_with_a_corrupt_index_file_does_not_block_a_rebuild` |
| 1 of 3,000 | No leader, with two of three replicas healthy | A restarted replica answered a pre-vote below its vote floor with an error. The other had the longer log and a lower term, and never learned the higher one. It now gets a denial that carries the vote. | `candidate_learns_a_higher_term_from_a_restarted_replica_with_a_shorter_log` |
| 1 of 7,000 | A member node stops, and reports a rollback that never happened | After a disk loss, the old process's group applied late. The back office sent the same trades, which gave the same bytes under the same sequence, and the node waited for an event that had already passed. It now skips sequences that its stream has shown. | `late_copy_of_a_group_from_a_lost_disk_is_not_a_rollback` |

We first planned to keep failing seeds as the regression tests. Two failing seeds passed after a merge of
other changes, before their cause was known, so each bug has a direct test instead.

## Failures that were wrong assumptions of the simulation

Each of these is a property of the system that an operator should know.

- `lost_replicas` is read at start. A replica that already waits for a dead one needs a restart.
- A member that lost its disk forgot its idempotency keys and which holds its policy had placed. Both are now
  [in its stream](safe-defaults.md), and the workload no longer allows for either.
- A flipped bit in an index file can stay unread. The replica is damaged until it reads that file, and then
  discards its snapshot and its log. Nothing scrubs those files.
- A replica that was rebuilt from a snapshot serves before it has copied the older history. We count it as
  damaged until it has.
- A held trade waits outside the batches, so its `roll_reason` is that of its last batch.

## Planted defects

`docs/testing.md` has the table: all 12 are caught within 200 seeds. The first attempt reported three as
not caught (early acknowledgement, no reservation, double `Freeze`), and no rejoin in 1 seed of 300.

We blamed the faults, and added compound ones: slow log writers just before a power loss, a stale minority
around a replaced disk, a delayed `Settle`, and withdrawals of exactly the reserved asset. That guess was at
least partly wrong. With tokio's `UnhandledPanic::ShutdownRuntime`, a task's panic could abort the whole
process, and the script read the missing output as "no failure". A panic hook now ends the seed, and the
script requires the final count. Both changes were measured together, so we do not know what the compound
faults gain by themselves.

The weakest results are the missing fence (1 seed of 200) and early acknowledgement (5). The second needs
every replica that holds an entry to lose power within one write, because rejoin recovers it from any
surviving log. CI's 200 seeds could miss either; a long run would not.

Sending a command before the outbox holds it used to fail 3 seeds of 200. It now fails none of 2,000: a restarted
node [fences](safe-defaults.md#changed-in-the-second-review) that command and recovers its key from the stream, as after
a lost disk. That patch was replaced by one for each of those two steps, `no-fence` and `keys-not-recovered`.

The member node's own verification is the first to object to most wrong results, before any check of ours.

## Cost

A seed simulates about 16 s and settles about 16 batches. 600 seeds took 284 s of CPU in the `simulation`
profile, or 0.47 s each, on a 32-core machine with a load average above 70. The target was 0.3 s. The profile
is flat: Ed25519 is about a fifth, and the rest is allocation, timers and heartbeats. Stubbing signatures or
slowing heartbeats would have saved little and stopped testing the production settings, so we did neither.

## The run of 100,000 seeds

Seeds 1,000,000 to 1,099,999 at commit f6e690c had four failures, of two causes. Both are fixed, and the same
seeds then all passed at 2dde56c, in about 3 minutes on 320 cores.

| Seeds | Check | Cause |
|---|---|---|
| 1073261 | `MinorityRefusal` | A deposed leader's heartbeats, held up by a partition, arrived at the cut-off new leader and counted as contact with a majority. It went on taking commands for over 2 s, though it could acknowledge none. Only a message with a current ballot counts now. This fix has no direct test. |
| 1026067, 1039626, 1075315 | `Progress` | A client that polled the replica set just before `AddReplica` applied forgot the new replica, and could not ask for its status for most of a minute. The network itself kept settling. |

## A removed replica that still voted

Seed 6181 was the one failure of 10,000 at ff52c42: `Progress`, with no wrong result. The simulated operator removed replica 3, and waited until
another replica no longer listed it as a voter. That replica was rejoining, so it listed none. Replica 3 was stopped while Raft still counted it,
a second replica was then destroyed, and two of four voters were no majority. The runbook was weaker still: it waited only for a batch.

`remove-replica` now waits until a majority of serving replicas confirms that the removal is committed, and the simulated operator uses the same
predicate. The change also alters the seed's trace, so its passing showed nothing. A model that did not write the change suppressed the added status
updates, got the original trace up to the wait, and saw the seed pass for the intended reason. Seeds 0 to 11,999 then passed.

## Seeds from 2,000,000, before release 0.5.0

A seed costs 1.0 to 1.4 s of CPU in the `simulation` profile. The profile is still flat: no function has over 4%. Nine of the first 9,000 seeds failed, all for the harness. After the first two fixes below, the next 8,000 passed.

| seeds | symptom | cause and fix |
|---|---|---|
| 2002431 | A command got `Standby`. | The disk of a member's new node failed during its promotion, and the back office used the node anyway. It now waits for the next node. |
| 2003006 and six more | An `Authorise` was in the history without an answer. | A backup began before the probe member's first command had its answer. The checker drops such answers, and the drain repeats their requests by key, but that command has none. Faults now start after it. |
| 2006138 | A close was 152 s ahead, with one wrong clock of three. | One clock was corrected, and another went wrong 330 ms later. The leader's reading of the first was up to 500 ms old, so it saw two. The assumption now names the age of a reading. Excusing such runs would have turned the check off in many others, so the fault skips that shift instead. |

`--faults restore` also failed on every seed of rules 3 that reached the restore, with no defect planted. The script of the planted defects could have counted that as a catch.
Chosen faults now bring the rules that they need, and the script runs each failing seed again without its defect.

A new kind of fault changes every seed's choice of faults. After `postpone-close` was added, none of the 200 default seeds caught `unsealed-page-accepted`, which seed 22 had caught.
A run with only `faulty-gateway` caught it in 19 of 60 seeds. That kind has five misbehaviors and had the weight of one fault, so it now has five times the weight.
Three of the default seeds then caught the defect, which is still a thin margin.

## The seeds of release 0.5.0

The 100,000 seeds from 40,000,000 all passed at 3be5c85, in 70 minutes on 32 shared cores. One later commit, which moves the member API's cache of names, changes product code.
The first 500 of those seeds have the same trace digests with it. About 105,000 other seeds on earlier commits had these failures:

| Seed | Commit | Symptom | Cause |
|---|---|---|---|
| 10078204 | a428588 | A follower never caught up after its disk had been full. | A write failed during a snapshot download, and the store then refused every later one. The replica now stops, as after any other failed write. |
| 10041422 | a428588 | After a restore, a replica reported an abandoned history that it did not have. | It [fell behind just before `BeginEpoch`](cursors.md#a-replica-that-falls-behind-before-beginepoch). |
| 10007909 | a428588 | A member's only node stopped as superseded. | We guessed that it had forgotten its own claim. In fact a lost predecessor's claim of the same epoch was in flight, and won ([standby.md](standby.md)). |
| 20003515 | 0d2a9a5 | An isolated replica seemed to answer a read. | The harness: a replacement removed that replica from the client between two reads. |
| 20010464 | 0d2a9a5 | A new leader lacked a committed entry. | The harness: a killed leader's Raft tasks reconnected 29 ms after the kill, and committed the entry after its erased successor had polled the others. With that one connector disabled, the same schedule passes. |

The last one also shows what two live processes of one replica can do, and the replicas now [fence the older one](bugs/K2-two-processes.md). A killed gateway's or member's tasks can still reconnect in the simulation.
