# Timeouts from measured times

## Problem

With one site of three lost, every commit needs every remaining replica. If one of those was merely slow, fixed timeouts made it dead:
nothing committed with syncs of 3.5 s ([F323](bugs/F323-no-commit-with-syncs-above-append-timeout.md)), or with a round trip of 700 ms ([F336](bugs/F336-slow-link-to-needed-follower.md)).
The same timeouts free a leader from a dead connection, and start elections, so they cannot simply be longer.

## Design

| measured | how | what grows with it |
|---|---|---|
| The round trip to each peer | The shorter of the last two heartbeats or polls. After a timeout, the abandoned connection gets two more polls, and the second is measured. | The timeout of each call, to four round trips. |
| The round trip to the nearest quorum that answers | From those. The leader sends its own with each append. | The election timeout and the age of a follower's report, to three. The age of a fresh majority, to one and a half, and at most 1.2 s. The timeout of a read, to six. |
| A follower's write time | It reports its last write, or the one in progress, in each answer to a poll. | The timeouts of an append and of `GetFloors`, by three times that. |

Each is the larger of the old value and the derived one, so nothing changes below a round trip of 67 ms and a write of 0.5 s. A slow replica that no quorum needs changes no other replica's election timeout.

**What failed.** At first a majority was fresh for three round trips, because openraft dates an acknowledgement by its request. A seed of the simulation then cut off a replica on a slow link, and it still served
after 2 s. The leader now dates it by its arrival, and a cut-off replica refuses within 1.7 s.

Options that were not built:

- **Doubling a timeout after each expiry.** A partition would then leave long timeouts behind, and slow the recovery from it.
- **Waiting for an append as long as the follower answers heartbeats.** A connection that drops large packets answers those too, and the watchdog needs the append to fail.
- **A longer lease in openraft.** It rejects writes while a quorum's last acknowledgement is older than twice `election_timeout_ms`, which limits the round trip to 1.08 s. A longer lease also makes a cut-off leader refuse votes for longer.

## Failover

These are simulated times from the fault to the next commit: `cargo test -p kairn-consensus failover -- --nocapture`.

| fault | before | after |
|---|--:|--:|
| killed leader, round trip 2 ms; 30 ms | 15 to 16; 169 to 184 ms | the same |
| silent leader, round trip 2 ms; 30 ms | 555 to 565; 655 to 673 ms | the same |
| 200 kills with random delays: median, maximum | 131, 198 ms | 129, 192 ms |

## Real processes

Five replicas ran on three sites at 3,200 trades/s, on a host with a load average of 80 to 150. One site was lost, and the other fault began just before a close and lasted 24 s.
With 0.6.0, nothing was acknowledged or settled in that time.

| fault | longest gap in acknowledgements, of the network; of one member | finality of the first three batches |
|---|--:|--:|
| 700 ms, first version (2 runs) | 4.9 and 6.7; 5.7 and 8.6 s | 12.0 to 12.1, 5.3 to 10.3, 4.4 to 4.8 s |
| 700 ms, with the changes below (3 runs) | 2.0 to 5.4; 6.1 to 12.0 s | 10.3 to 23.7, 5.7 to 15.3, 4.6 to 5.8 s |
| 700 ms, final version, unoptimised build | 11.5; 14.6 s | 18.9, 15.0, 5.3 s |
| the same for 70 s | 6.2; 8.8 s | 7.1, 11.6, 7.8 s, and then 4.5 to 5.1 s |
| 3.5 s a sync (3 runs) | 10.3 to 10.7; 14.0 to 14.5 s | 24.8 to 24.9, 15.3 to 15.9, 5.6 to 6.1 s |
| the same for 70 s | 27.1; 30.9 s | 25.9, 37.2, 41.4 s |

**Wrong guess:** that the first batch was late because the followers took 9 to 14 s to serve again. They learnt the round trip only from their own polls, and each read waited for the previous one,
on the follower and on the leader. Sending the leader's round trip and overlapping slow reads did not make that batch earlier. `ss -ti` showed the cause. BBR keeps its window for the old round trip for up to 10 s,
so the connection carried 42 KB in each 700 ms, and the batch's entries waited behind 200 KB of trades. Once it has adapted, a batch takes 4.6 s, which is six round trips.

With the slow disk, a batch takes five commits in sequence: `Freeze`, the answers, the announcement, `CloseFunding` and `Settle`. Each waits for the sync in progress and then for its own, so the first batch
was final only when the fault ended. No timeout can shorten that while each entry needs three disks.
The gap of 27 s in the longer run was not traced. No command is proposed between the announcement and the close, which explains up to 14 s of it.

## Fewer syncs for each batch

A trace of the slow follower's system calls, and one of the leader's proposals, showed four causes beside the five commits.

| Cause | Change |
|---|---|
| An entry that a commit causes arrives one round trip after the next sync has begun, so it waits for two. | After two writes of 0.5 s or more, the writer pauses for a sixteenth of that time, as PostgreSQL's `commit_delay` does. Such a commit then takes 3.7 s instead of 7. |
| Commands waited until `CloseFunding` was committed. | They wait until it is in the leader's log. |
| When the close committed, its retry interval had expired and `Admission` had not published it, so the scheduler repeated both entries. | The scheduler waits until the close is applied. |
| A standby's renewal request took the sequence of a funding answer ([F460](bugs/F460-renewal-request-excludes-member.md)). | The funding timeout grows by a slow commit. |

The layout is the one above, with 3.5 s a sync for 55 s. The changes within a row were measured together.

| Build | Runs | Finality of the first three batches, s | Longest gap of the network; of one member, s | Runs that excluded a funded member |
|---|--:|--:|--:|--:|
| before | 3 | 21 to 25, 29 to 39, 36 | 10 to 13; 21 to 30 | 3 |
| without the third change | 2 | 33, 42, 36 | 7; 15 to 19 | 0 |
| all four | 3 | 22 to 26, 23 to 27, 24 to 28 | 7, 7 and 18; 8, 11 and 19 | 0 |

**Wrong guess:** that the pause alone would bring the first batch to 18 s. It got slower, because the repeated close then took syncs of its own, and the excluded member's answer had to be waited for. The gap of 18 s was not traced.

**A finality of 10 s is out of reach** while each entry needs three disks. `Freeze`, `CloseFunding` and `Settle` each depend on the commit before, and those three alone take 10.5 s. Overlapping syncs was not built. It would save only
the first commit's wait, on a disk that serves them in parallel.

With a round trip of 700 ms, the first batch took 6.8 to 11.5 s in six runs after these changes. Beside three of them, three with Reno in place of BBR took 5.3 to 6.6 s, and halved the members' longest gap.
Kairn still leaves the congestion control to the host: a process without privileges may not be allowed to choose CUBIC, and Reno is slow on a long link that loses packets.
