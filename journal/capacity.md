# A million trades a second on five 8-core machines

All runs: five 8-core virtual machines for the replicas, 320 members on five or six more with their
outboxes in memory, every answer checked. They are single runs, of three batches unless stated, on hosts
whose processors and steal time differ. The final figures are in `measurements-0.4.md`.

## Roofline

| Resource | Limit | Use at 1,000,000/s | Rate at the limit |
|---|--:|--:|--:|
| disk writes | about 230 MB/s sustained | 148 MB/s: log 30, history 70, index 39, snapshots | 1,550,000/s |
| the leader's network | about 230 MB/s | 112 MB/s | 2,050,000/s |
| processor | 8 cores | 3.3 in the replica, and 1 more in the network tunnel | about 1,800,000/s |
| `Admission`, one thread | 1 core | 0.27 to 0.38 | about 3,000,000/s |

The disk comes first, not the network that the design expected: the design counted 74 bytes written per
trade, and history takes a copy for each party. At 1,500,000/s the disks wrote 225 to 233 MB/s. So
follower relay was not built at first. That was right for throughput and wrong for latency, because bursts exceed
the leader's network: see `dissemination.md`.

## Steps

| Step | Ack p50 / p99 | Finality p99 | Note |
|---|--:|--:|---|
| first version, members' outboxes on shared disks | 766 ms / 35.9 s | 12.0 s | 80 members synced one disk; a fault of the rig |
| outboxes in memory | 49 / 422 ms | 1.9 s | 968,265/s |
| keep freed memory, and longer message intervals (`memory.md`) | 49 / 153 ms | 1.8 s | |
| pacing (`grouping.md`), prefaulting, the default intervals | 40 / 118 ms | 1.7 s | |
| large groups wait 10 ms, with probes on | 44 / 211 ms | 2.7 s | worse or equal: the wait was not the problem |

Probes then timed each step on every replica (p50 / p99, ms):

| | sync | commit | prepare | apply | taken to answered, three normal followers | the same, the slowest follower |
|---|--:|--:|--:|--:|--:|--:|
| entries every 5 ms | 1.0 / 5 | 7.5 / 24 | 5.6 / 21 | 1.7 / 7 | 25 to 34 / 91 to 250 | 49 / 260 |
| entries every 2 ms, a job per entry, netting on 4 threads, 2 GiB prefaulted | 0.5 / 3 | 4.7 / 11 | 1.8 / 7 | 0.5 / 2 | 13 to 16 / 28 to 47 | 47 / 171 |

The first guess had been that background writes delayed the log's sync. They did not. Preparation did:
one job verified and decoded a whole run of entries on one core, so a short stall made the next job
longer. The changes of the second row were measured together.

What remained was one machine. It had a slower processor, 82% steal time and the dealer, and its members
waited for it, because a member is answered by the replica that it uses. Replicas now exchange their mean
latency twice a second, and one that is 1.5 times slower than the median asks a quarter of its members at
a time to move. Moving all at once was rejected: on one core the members are the load, and would take
the overload with them. With that, 12 batches gave 991,104/s at 33 / 358 ms; one stall of 1.4 s on one
follower made the tail. Shedding needs a second to act, so it helps with a slow machine, not with a stall.

Hedging has since replaced shedding (`hedging.md`).

## The tail, traced

With spreading and hedging, ack p99 was still 123 to 2,032 ms. Temporary probes wrote the time of each entry at each
stage on every replica, with the clocks set to within 2 ms. The members now had forty 1-core machines and their disks.

| Finding | Change | Ack p50 / p99 | Finality p99 |
|---|---|--:|--:|
| Nearly all late answers were in the first eight seconds, on every replica, while the heap grew by 2 GiB | | 30 / 2,032 ms | 3.2 s |
| After that they came with the bursts, when `Admission` was busy 46 to 58% on average; a third of that was the search of the index's runs | `min_prefault_bytes` of 3 GB, and the runs are searched during preparation | 25 / 70 ms | 0.6 s |

The two changes were measured together. The second by itself took `Admission` from 46 and 58% of a core to 31 and 33% on the same
two machines. It also moves the disk reads of old duplicates off that thread.

What remains is processor time in the bursts. A slow machine uses 5 of its 8 cores on average: 1.6 for preparation and Raft,
0.5 for members' connections, 1.1 for the stages and their files, and the rest in the tunnel and the kernel. A burst
needs 1.8 times that. In the best run, the replica with a fast processor answered with a p99 of 22 ms, and the other three with 37
to 74 ms. After that machine was lost and replaced by a slow one, three more settings were tried, one run each, and none was kept:

| Setting, cumulative | Ack p50 / p99 |
|---|--:|
| `Settlement` at low priority | 35 / 248 ms |
| forwarding and entries every 2 ms | 40 / 165 ms |
| large groups wait 15 ms | 44 / 169 ms; the dealer missed the first funding timeout |

## Fewer groups and messages

With all five replicas and the members on one quiet 32-core machine, 5 to 6% of the trades took over 48 ms, in the bursts and in the 700 ms after each close. Both
saturate the machine. The profile was flat: signatures 11%, the two hashes of a trade 4%, the search of the index 3%, and the rest in smaller parts.

The wrong guess had been that the cost at this rate is per trade. Letting every group of 16 or more wait 20 ms took the groups from 20,000 to 13,000 a second, and a replica's CPU time
from 103 to 90 s. That is about 65 µs a group on each replica, or over a third of its work. Most members had been sending 20 to 50 trades every 10 ms.

Three rounds of three batches on a tmpfs, in turn. The first run of the first two rows lost time to other tenants.

| Setting | Ack p50 | Ack p99 (ms) | A follower's CPU (s) |
|---|--:|--:|--:|
| 0.3.0 | 22 to 26 | 103, 73, 76 | 95 to 104 |
| groups of 16 to 255 wait 20 ms, larger ones still 10 (kept) | 23 to 24 | 87, 58, 51 | 87 to 93 |
| and forwarding every 1 ms and entries every 2, not 0 and 1 (kept); `Settlement` at nice 5 (not kept) | 26 to 27 | 65, 57, 56 | 78 to 86 |
| the same groups, forwarding every 2 ms and entries every 3 | 30 to 31 | 62, 67, 63 | 75 to 84 |

The longer intervals save a tenth of the processor, and gain nothing in latency on loopback. They were kept because a packet costs far more between virtual machines. There, one
run of both changes gave ack p99 86 ms, against 116 to 191 for 0.3.0 on other machines of the same kind. On one core, side by side with 0.3.0, they changed nothing: 44, 56 and 47 ms
against 44, 54 and 48 at 40,000/s, and 57, 77 and 62 against 55, 90 and 63 at 100,000/s.

| Not kept | Result |
|---|---|
| `Settlement` at nice 5 alone (one run) | ack p99 77 ms against 81 |
| jemalloc's thread caches up to 1 MiB (one run) | the same CPU time |
| the members verify their pages at nice 5; or all long computations at nice 12 | nothing beyond the noise, in three rounds on a machine with much steal time |
| all long computations under `SCHED_IDLE` | ack p99 124 to 204 ms against 190 to 332 on that machine, but finality p99 up to 6.8 s against 1.4. Any other load on a replica's machine could starve settlement |

## Beyond

At 1,500,000/s the network settled 1,443,454/s, with ack p99 2.5 s and finality p99 8.8 s. Next would be
to store each trade once in history, with the counterparty's stream referring to it.

With 995 members on their own machines, 1,000,000/s is past the limit. A batch has three times the
statements, and groups are a third of the size. `CloseFunding` took 2.2 to 3.8 s, the first batch was final
after 10 to 13 s, and members that answered after the 2 s funding timeout were excluded, so 30% of the
trades rolled. A fixed timeout turns slowness into rolled trades, and a backlog drains by only
`max_retry_trades` a batch. Both are parameters, and a network at that rate should raise them. A second attempt at that
rate never started its load, for a reason that was not found; it reused the keys of the run before it.

## One-core replicas under faults

With 320 members on their own machines, five 1-core replicas have no idle time at 40,000/s. A run with six
kinds of fault in two minutes kept every promise and settled all 5,200,000 trades, but went through 35
terms, with acknowledgements up to 98 s late. A saturated replica answers heartbeats late, the election
makes 320 members reconnect and resend, and that saturates the next leader. It recovered once the load
ended. `consensus.md` has the causes and their fixes.

With the elections fixed, the same layout and faults still collapsed, in six terms. After the leader's crash the members got
about a tenth of their rate for 150 s, and the slowest acknowledgement took 129 s. The causes were read from the code and the
logs, not isolated. During the outage each member had signed up to 128 small groups. Every change of replica sent them all
again, and every copy costs each replica a signature check. A replica that was silent for 400 ms also lost its clients'
connections, and then had their handshakes to do.

Three changes were made together. The interval between groups doubles while none is answered, a connection younger than 5 s is
not discarded, and the silence timeout grows from the third silence on.

| 320 machines, five 1-core replicas, one run each | Terms | Ack p50 / p99 / max | Settled in their first batch |
|---|--:|--:|--:|
| before | 6 | 13 / 123 / 129 s | 39% |
| after | 2 | 0.15 / 1.5 / 3.7 s | 96% |

The leader's crash came at the same time in both runs, and the first had collapsed before any other fault. In the second the
partition and the power loss came 25 to 30 s later, and the disk was emptied just after the load.

## A thousand machines at a million

With spreading, 949 members on their own machines settled every trade of 1,050,000/s in its first batch. Three other runs at
that size have no complete check. In two, a member's machine was lost by its host during the run, which happened about every four
minutes among a thousand. The third was ended too early, while trades that had rolled after a leader kill were still draining.

| Members | | Ack p50 / p99 | Finality p99 |
|--:|---|--:|--:|
| 949 | complete | 70 / 676 ms | 1.1 s |
| 993 | one member lost | 67 / 582 ms | 3.9 s |
| 950 | the leader killed, and one member lost | 65 / 483 ms | 4.2 s |

In the last, `kairn load verify` also timed out reading a stream from the restarted replica. [independent-check.md](independent-check.md#after-the-last-fix-of-030) has the likely cause, found after the attempt below. In the run that was
ended early, the 74 members that had reported saw ack p99 1.4 s, and 19% of their trades not settled in their first batch.

### The timeout of `load verify` was not reproduced

Two runs on one machine had 950 members, five 2-core replicas and data on a tmpfs. The leader was killed and restarted
under load, and installed a snapshot. `load verify` started as soon as the members had exited, before that replica served.

| trades/s | outage | snapshot download | serving after the restart | `load verify` | terms |
|--:|--:|--:|--:|---|--:|
| 400,000 | 42 s | 11.6 s | 19 s | passed in 47 s | 2 |
| 600,000 | 22 s | 7.5 s | 26 s | passed in 49 s | 2 |

Both guesses are wrong by the code too. The check first reads every batch from every replica, which waits for the
backfill, and a missing chunk ends a stream with an error, not a timeout. A stream that waits for the read pacer sends
heartbeats, and the pacer is off without new trades. What remains is a stall of the replica's machine or of the checker's:
the check does not retry, and a connection has 3 s. Its error now says how far the stream got, and in what time.

A chunk that no peer supplies was requested from each of them every 250 ms. That interval now doubles up to 8 s, per chunk.

## Release 0.5.0 at two million, and on a thousand machines

[The measurements](measurements-0.5.md#b-capacity) have the final runs. B's three runs and its variants, the table by members, A's other rates, and E and H on separate machines used e2eb673. A's runs on 41 machines used
e770532 with a trace. The runs on 320 machines added the lower broadcast threshold to 65272d4. G also had the time to reconnect, and the runs with `min_prefault_bytes` used 5b065a1.
G has one clean run, because the cluster's time ended before the second was merged. The following runs came before all those, one run each of three batches.

| Build, at 2,000,000/s | Gateways | Members' machines | Ack p50 / p99 | Finality p99 |
|---|---|--:|--:|--:|
| no tick; the dealer uses four gateways; 4 GiB prefaulted | 32 of 1 core | 61 | 56 / 3,981 ms, with an election | 3.0 s |
| the tick; the dealer uses eight gateways and reads its events from a replica; 4 GiB prefaulted | the same | 61 | 40 / 194 ms | 3.7 s |
| no prefaulting; the members' windows follow their rates; eight partial groups (six batches) | 8 of 4 cores | 7 | 42 / 3,670 ms | 1.7 s |
| the same with a tick of 6 ms | the same | 7 | 134 / 6,357 ms | 4.2 s |
| the same with the tick of 12 ms, at 3,000,000/s | the same | 7 | 2,136,639/s accepted | 6.7 s |

The guess was that the end of prefaulting alone made the first batch slow. With 4 GiB prefaulted again, the final build still had an ack p99 of 537 ms, against 194 in the second row.
The two also differ in the members' windows, and in having 53 members in one process, each with cold memory. Neither was isolated. A window that starts at its largest size is the next thing to try.

On 1,000 machines, the mixed workload at 1,000,000/s showed the next bottleneck. Its low balances excluded 275 to 685 of 957 members in every batch. Exclusion took at most 50 ms, but readmission took 21 s
on the first batch's 10 million trades, and 3 to 6 s on batches of two million. Flow control then held the intake at about 100,000/s. [Readmission](readmission.md#members-without-cover) has the likely cause, and the limit that followed.
