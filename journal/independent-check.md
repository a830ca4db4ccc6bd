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
