# The independent check

**Problem.** The run checks and the audit were written beside the product, so they could share its
misreadings. `kairn-verification` was written by someone who wrote none of it, from the requirements, the
documents and the wire types, without reading the ledger, netting, the audit or the run checks.
`docs/guarantees.md` has the resulting list of guarantees.

## Design

Options marked "not built" were rejected by reasoning.

| option | verdict |
|---|---|
| Record through the member node's `Observer` | Not built. The node discards a page that fails its checks, which would hide a wrong replica, and it does not report `FundingClosed`, the moment at which caps are drawn. |
| A second, raw subscription to every stream, beside the real nodes | Chosen. It doubles the event traffic, so the run's latencies are not a benchmark. |
| One recorder per machine | Not built. Staleness could then be judged only within the clocks' error. One process ran 320 members at 40,000 trades/s on about two cores. |
| Stop the load, and accept "pending" as an outcome | Not built. A rolled trade that is never retried would pass. The drain funds everyone, and every trade must end. |

Every `check!` is tallied by its source line. A test corrupts a correct record in 36 ways, and fails if any
check that ran never fired.

## Runs

Five replica processes and 320 members, on one shared 32-core machine at a load average of 50 to 170. Faults
came every 5 to 12 s, drawn from SIGKILL of a minority or of all, SIGSTOP, isolation of a minority, and an emptied disk.

| run | load | batches | accepted | rolls | result |
|---|---|--:|--:|--:|---|
| 1 | 40,000/s for 45 s | 6 | 1,726,327 | 358,063 | passed |
| 2 | 10,000/s for 150 s, 1.5 s batches | 73 | 1,450,747 | 1,332,405 | a wrong check, and two defects |
| 2, after the fixes | the same seed and settings | 87 | 1,451,083 | 663,460 | passed |
| 3 | 40,000/s for 90 s | 8 | 3,453,148 | 1,498,102 | passed |

In simulated time, with power loss, old and empty disks and one-way partitions, 120 schedules of ten faults
passed before the fixes, and 120 new ones after them. No run violated a safety guarantee.

## What run 2 found

**A wrong check.** It required an isolated replica to settle nothing beyond what it reported as frozen when
the isolation began. A restarted replica that was replaying committed entries failed that, 8 times. The bound
is now the last batch that the network froze before the isolation, and it also covers `last_frozen`. Two
corruptions were added for it.

**A leader that was replaying its log.** That replica had also won an election. No batch settled for 14 s,
although other replicas were serving. A leader now hands over when a peer has applied far more. In the
repeat, leadership changed about 15 times while all five replayed after a full restart; that did no harm. There
is no automated test of this, because a replay takes no simulated time.

**Commands starved trades.** After a 35 s outage, 91 members got no acknowledgement for 7 to 25 s from a
serving cluster. The first guess, from some gaps of exactly 10 s, was a lost reply and the client's timeout. But all
91 were members that also send authorisations or withdrawals, and the last gaps ended with the load. Their
commands had outrun the sequence window, which displaces older trade groups; a displaced group was resumed only
while no command was in flight, and it blocked every later trade. The node now signs it again once its stream
shows 256 higher sequences. The new test failed before the change. In the repeat, whose outage lasted about 18 s,
no member had another gap above 7 s.

Neither defect failed a check, since everything was answered in the end. They showed in `ack_max_ms` (63,644,
then 28,033) and in a timeline drawn from the record. Read the counts, not only the verdict.

## On separate machines

Five replicas on their own machines, 320 members at 40,000 trades/s on a sixth. Each run had real power loss on two
replicas and then on all five, one-way partitions in both directions, a two-way partition of two replicas, and an
emptied disk.

| Commit of the replicas | Batch interval | Trades accepted | Slowest acknowledgement | Violations |
|---|--:|--:|--:|--:|
| 4497dd7 | 2 s | not noted | 6.4 s | 0 |
| f6e690c | 2 s | 5,434,197 | 6.8 s | 0 |
| 2dde56c, after the last fix | 10 s | 4,236,400 | 10.3 s | 0 |

A first attempt was void: the replicas' configuration files had not been synced, and the power loss took them.

## One record per member machine

**Problem.** The recorder runs every member in one process, so it says nothing about a run with a machine per member, or about
members that restart. Its checker held the whole record, at 1.1 GB per million trades, and those runs have up to 120 million.

| option | verdict |
|---|---|
| A second live subscription on each member machine | Not built. It doubles the event traffic of a run that is also a benchmark. |
| Each member reads its stream from two replicas after the load, and stores it | Not built. An estimated 95 more bytes a trade would have to be gathered and kept: 11 GB for 120 million. |
| Members record what they sent, the answers, and checksums of calls and statements; the checker reads the streams | Chosen. 35 to 47 bytes a trade. The replicas must still run, and a page that a node discarded goes unseen. |

Both paths use one checker. It now replays a stream at a time, and keeps a 48-byte entry per trade, sorted by a hash of its id. On
the dealer at 40,000 trades/s, `perf` gave 1.2% of the process's samples to encoding, hashing and compressing its record.

| run, on one shared 32-core machine | trades | record | `load verify` on 8 cores | result |
|---|--:|--:|--:|---|
| `dealer-default`; leader killed, disk emptied, leader paused, 32 members crashed | 2,400,000 | 116 MB | 6.8 s, 1.2 GB | passed |
| `delivery-fails`; the same, and two replicas isolated for 13 s, all five killed, the dealer crashed | 5,200,000 | 243 MB | 7.2 and 8.5 s, 2.0 GB | passed |
| three replicas, overloaded by 500,000/s: acknowledgements took up to 164 s, and trades rolled 9.6 million times | 60,000,000 | 2.1 GB | 55 and 61 s, 8.9 GB | passed |

As a control, the second run failed when a replica of the majority was declared isolated.

**Promises that had no check.** Rereading the requirements and the documents added these, each with a corruption that fails it:
no trade binds a member without an agreement; delivery caps are the ones that the member chose; round 1 excludes exactly the
short members (before, excluding a funded member passed); the network's backlog equals the members'; closes lie on the grid; a
statement is for its funding call; streams have the same bytes on each replica; a node booked every batch.

**A wrong check.** A restarted node sends a `Fence` by itself, which the checker first reported as a command that nobody sent.

## 1,000 member processes on one machine

Five replicas, 6,000 instruments, 5,000 trades/s, 8 s batches. The members shared 20 cores with compilers, at a load average of
up to 450, so the times are upper bounds. One run.

| measure | result |
|---|--:|
| from the last process's launch until the schedule is set, with 1.5 million opening balances | 28 s |
| a member process's proportional set size | 19 MB |
| close to funding call, and to verified statement: medians over members and batches | 50 ms, 274 ms |
| the slowest statement of a batch without a fault | 298 to 905 ms |
| the leader and a follower killed 90 ms before a close: the last of 1,000 statements of that batch | 1.08 s |
| all five killed and restarted at once: the connection count is back, and the last statement | 1.2 s, 4.0 s |

In the last row the replicas replayed their logs for 2.3 s. Connections grow with the members: 4.4 each, and 6.2 after the full
restart. The agreements grow with their square, 999,000 here, but are sent once; `provision` reads them back one account at a time.

A first attempt put the replicas on the members' saturated cores. It settled 621 trades in four batches: members missed the funding
timeout, reads timed out, and connections rose to 8,300. A read that times out discards its connection, so handshakes may have
added to the overload; that was not isolated. The run above gave the replicas 12 cores of their own.

## A second run with the same keys

One such run had never started its load. The same keys give the same network id, so no node can tell what is left over.

| left over | before | now |
|---|---|---|
| the data of two of five replicas | `provision` waited 180 s: the three empty ones rightly wait, as after a lost majority | fails after 10 s, and names them |
| a member's data | the member retried for 30 s, and `provision` waited out its timeout (600 s by default) | the member fails at once; `provision` names it every 15 s |
| every replica's data | the members played their trades again on the finished network, and exited 0 | they fail at once |
| a member process | it joined the new run with the same key | the new process fails, if the old one has already signed |

Either of the first two fits the report; its logs no longer exist.

## The removed planted defect

`outbox-not-stored` no longer fails any seed, because the fence masks it, and two other defects replaced it. A second reader applied
the old patch: `corrupt_checkpoint_is_rebuilt_and_a_failed_sync_stops_the_node` fails with it, so the defect is still caught.

## After the last fix of 0.2.0

All at `cda73d2`, on separate machines, and without a violation:

| Record | Faults | Trades |
|---|---|--:|
| one recorder with 320 members at 40,000/s, five 2-core replicas | power loss on two replicas and then on all five, a two-way and two one-way partitions, an emptied disk | 5,019,075 |
| 320 member machines, five 1-core replicas | those of `measurements-0.4.md`, "Many machines" | 5,600,000 |
| 320 members at 1,050,000/s | the leader killed | 42,000,000 |
| 949 member machines at 1,050,000/s | none | 31,500,000 |

## After the last fix of 0.3.0

On separate machines, and without a violation. The first row ran `eebe70c`, and the others `1a44bd8`, which differs only in tests and in the retry below.

| Record | Faults | Trades |
|---|---|--:|
| 320 members at 1,050,000/s | the leader killed | 42,000,000 |
| one recorder with 320 members at 40,000/s, five 4-core replicas, an MTU of 1,500 | power loss on two replicas and then on all five, a two-way and a one-way partition, an emptied disk, a pause | 4,650,127 |
| three sites | the leader's site cut off for 20 s | 2,800,000 |
| three, five and seven replicas | none | 1,200,000 each |

`load verify` failed twice on the first record before it passed, each time with a connect timeout on a replica that had never restarted. The checking machine's counter of
repeated SYNs rose by 9 during one failure: its other streams saturated the network. That also fits the earlier timeout at 950 members. It now opens a stream up
to five times. The passing run did not have that change, and no later record was large enough to need it.

## After the last fix of 0.4.0

At `18ea1ea`, without a violation. Five 2-core replicas on their own machines, and 320 members in four `load members` processes on one 8-core
machine, with `dealer-default` at 40,000 trades/s. Times are from the start of the load, and a status read each second confirms that trades flowed at each fault.

| Run | Load | Faults | Trades, all settled | Rolls | Slowest acknowledgement |
|--:|--:|---|--:|--:|--:|
| 1 | 140 s | the leader killed 19 ms after a close (20 s); two replicas cut off for 7 s, three times, twice with the leader (24, 35, 46 s); power loss on two (59 s) and on all five (79 s); one replica killed and its disk emptied (110 s); crashes of 32 members (30 s), the dealer (70 s) and 32 others (82 s) | 5,600,000 | 1,294,622 | 14.7 s |
| 2 | 50 s | an emptied disk (23 s), serving again 8 s after its start; crashes of 32 members (21 s), 32 others (30 s) and the dealer (40 s) | 2,000,000 | 663,889 | 2.5 s |

The injected power loss keeps `/dev/shm`, so the script removed the resume file before each restart, as a reboot does. After the loss on all five, no trade was
acknowledged for 11.6 s: 3 s without power, and the rest replaying the logs.

| Promise | `load verify` lines | Checks in run 1 |
|---|---|--:|
| An acknowledged trade survives, and settles once or rolls | TradeDurability, ExactlyOnce, Liveness | 11,200,000; 38,776,857; 9,168,692 |
| Frozen positions never change, sum to zero, and read the same everywhere | FrozenPositions, IdenticalStreams | 28,350; 321 |
| A batch applies whole, and before the next | Atomicity, OrderedFinality | 523,315; 48,204 |
| No balance is negative or exceeds its authorisation | Balances, Authorisation, CommandsOnce | 4,465,764; 7,740,510; 784,561 |
| Exclusion is bounded, and starts from the short members | Exclusion | 11,209,660 |
| A replica that is cut off refuses, and no account read is stale | MinorityRefusal, LinearizableReads | 866; 5,237 |

`load merge` and `kairn audit` of the whole history also passed in both runs.

**A wrong script.** In run 1 it restarted the emptied replica 29 ms after SIGKILL. The console's port was still in use, so the replica exited, and `load verify` and `load merge`
waited for it until the script's timeout. It was started after the load and rebuilt itself, and the figures above are from the same record. Run 2 waits 2 s, and
was added so that an empty disk returns under load.

**Controls.** Run 1 failed MinorityRefusal when a replica of the majority was declared isolated. A record of 360,000 trades on one machine, with a slightly earlier build, failed four
guarantees without the dealer's record. It failed six, with 199,033 violations of TradeDurability, after every replica was restarted from a copy taken during the load.

**What the record cannot show.** At most two batches were in flight, so no leader crashed with three. No trade was sent straight to an isolated replica. The workload has no
conflicting terms, holds, cancellations, withdrawals or standing caps, so no cap was drawn by two batches. A member's crash ends its tasks, and drops no unsynced write.
Custody, privacy, a replica with a wrong result and the cost of exclusion leave no trace in it. The tests in `docs/guarantees.md` cover these.
