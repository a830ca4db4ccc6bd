# Checking a run without gathering its trades

## Problem

A benchmark counts only if every answer is checked. The same check has to work for 320 members in one
process at 1,000,000 trades a second, and for 1,000 members on a machine each.

## Options

| option | cost | verdict |
|---|---|---|
| Gather every member's acknowledgements and outcomes, and join them by trade id | `acks.csv` and `outcomes.csv` have one row per trade: 120 million each for 12 batches at 1,000,000/s | Not built as the check. `--output` writes the files, so that another program can do it. |
| Only the auditor's recomputation | Reads the replicas' history, so it cannot know what a member was told | Kept as a second check, by default up to 10 million trades. |
| Each member sums hashes per batch, and a merge compares the sums | Constant space per member and batch | Chosen. |

A set's digest is its count and the wrapping sum of its items' xxh3 hashes. Amounts per asset use a
linear digest: the sum of amount times a weight per asset, modulo 2^128. Both add up across members, so
"acknowledged = received" and "positions sum to zero per asset" are one comparison each. They catch
defects, not an adversary, and name the member and batch but not the trade: the audit does that.
`check/tests.rs` plants a defect for every check.

Measured on one shared 32-core machine whose load average was 50 to 160, so the latencies of these runs
say nothing and are left out:

| run | figure |
|---|---|
| 1,000 member processes, 200,000 trades | the summaries take 10 MB on disk; merge and audit take 2.0 s |
| the same | a member process has 46 MB resident at the median, and 56 MB at most |
| 320 members in one process, 1,000,000 trades/s offered, 15 million trades | all checks pass; the process used about 1.9 cores in an 8 s profile |
| that profile | generating trades 5.9%; the record's four hottest functions 8.8%; the kernel zeroing new pages 29% |

## Decisions that followed

**The schedule is the start signal.** Members poll the ledger for `SetSchedule`, which the operator sends
once all agreements are in. A start time on the command line would have to guess how long a thousand
machines take to start. Members also end by the ledger's counts, so no machine talks to another.

**A generated workload's batches close 200 ms late.** With closes at exact multiples of the interval, the
last trades are still on their way at the last close. In a six-batch CSV run at 40,000/s, 1,734 trades
fell into a seventh batch, and `settled_per_second` was 34,110. The generated run with the offset gave
39,367. Finality is measured from the scheduled close either way. Scenario files get no offset, because
their rows are placed relative to the closes.

**A resubmitted row can still be `accepted`.** After a member node crashes, the back office submits its
unanswered trades again, and those that the outbox had come back as duplicates of themselves. Reporting
that would be wrong, and treating every such duplicate as accepted would hide real ones. So the row is
accepted only if the member's stream shows that number as its own, and no other row has it.

**Events run in sequences, not in file order.** One event at a time costs a commit each, so a thousand
members' authorisations at time 0 would be seconds late. Only events on the same holding can change each
other's outcome, unless an asset can reach its maximum supply; then all its events form one sequence.

## Known limits

- `kill-member` ends the node's tasks inside the shared process. It loses memory, but no page cache.
- A member's record is in memory, so a `load members` process that is killed fails the run.
- `--rate max` takes one trial per rate. On the shared machine, one stall (ack p99 147 ms, against 32 to
  35 ms in the five other trials) ended a search at 7,500/s. Use it on idle machines.

## The members of a lost follower, and the others

`slow_ack_share` covered all members, so it could not show whether a lost follower affects those of the other replicas.
The injector now asks each client for its active `Submit` replica just before a strike. Deriving the replica from the
rendezvous hash was not built: hedges, failures and the leader's role all move members.

The first run showed a trap. `kill` struck a follower 3.5 s after the repair of its `empty-disk`, and it had no member,
because a client ranks a failed replica last for 30 s. Repeated faults in a short run can therefore understate the cost.

## Why `old-disk` struck after the load

Before it strikes, it kills the replica, copies its data, and waits for the catch-up. The schedule allowed 4 s for that, and
could start it 7 s before the end of a 60 s load. The copy and the catch-up grow with the history and the rate.

`--rate 200000 --batches 12 --batch-interval-ms 5000 --faults old-disk --seed 2`, one run each on a busy host:

| schedule | start | strike | repaired |
|---|--:|--:|--:|
| random within its share | 47.1 s | 54.3 s | 58.9 s |
| at the start of its share | 3.0 s | 6.9 s | 9.4 s |

The second applies from 200,000 trades/s on, so the schedules of the fault tests are unchanged. Its cost is that the
restored copy holds little history. Behind other faults `old-disk` can still be late, because each waits for the last repair.
