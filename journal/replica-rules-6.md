# Rules 6 on a replica

The ledger had [rules 6](rules-6.md) before any replica could run them. This entry has the decisions around it. The runs are in [market-rules-6.md](market-rules-6.md).

## The order of a stream at the leader

A stream's groups pass several gateways, and the ledger refuses one that is early. The design let a lane's head wait inside the fair queue. That fails when a node resends an earlier group through the same gateway:
it queues behind the head that waits for it. So early commands wait in front of the queue instead (`flow/ordered_queue.rs`), and enter a lane once their predecessor has left the queue or is ahead of them in that lane.

- The design dropped a command after a second. It is now proposed, because the ledger's refusal names the missing sequence, while a dropped command waits 3 s for its gateway's resend. The second does not count while the member has anything queued, since under overload the predecessor can wait for longer.
- Past the bounds on early commands, they pass unordered. A faulty gateway can then cost a member retries, but no command is dropped for it.
- A claim of an epoch does not move the cursor, so a forged one cannot turn the ordering off.
- An entry sorts its commands by arrival, to keep its manifest short. That undid the order until a command inherited its predecessor's arrival number.

## Dates

The leader proposes `ReportDate` on the task that proposes trades, just before them, and holds trades back while no majority's time is known. A gateway's refusal of a date now applies only to the groups of rules 5.

## Verification at append

A thread decodes and verifies each entry when it enters the log, and the commit takes the result. If that thread is behind, the commit's own jobs do the work in parallel, as before, so it cannot become the bottleneck.
It is off on one core, where it would delay replication.

| `market` at 40,000/s, separate machines, one run each | Mean, ms | p50 | p99 |
|---|--:|--:|--:|
| The hop `verification`, from the commit, before | 1.3 | 0.83 | 10.5 |
| With verification at append | 0.13 | 0.01 | 3.2 |

The runs had other machines and other rules, but this hop depends on neither much. The total processor time is the same.

## The certificate waited for a lock

In the first run of rules 6, the step `certificate` took 39 to 57 ms, although the followers had signed. The first guess was slow followers. But the leader read its own result under the lock of `Settlement`, and the close
keeps that lock for the work that it deliberately does after its signature. The stage now publishes the result with the signature. In the next runs, with 6 to 12 times the trades, the step took 4 to 17 ms.

## Final totals may be late

`Admission` frees the limits of agreements from its own replica's close. It first waited for them at `Settle`, so a replica with a slow close acknowledged nothing until that ended: up to a second at 500,000 trades/s.
The totals only free limits, so an entry that stays within the limits without them has the same result. `Admission` now waits only for an entry that could reach a limit, or that changes one (`admission/late_totals.rs`).

| Option | Why not |
|---|---|
| Compute the totals before the signature | It adds their time to finality, and a slow replica still waits for its whole close. |
| Free the limits at the next `Freeze` | A member with a limit would wait one more batch for it. |
| Keep a copy of the agreements at `Settle` | It copies every pair: 200 MB with 2,048 members. A list of the trades since is enough. |

Its own gain was not measured. A test shows in virtual time that a replica with a paused close goes on until a limit depends on it.

## Not built

- **The 32-byte key of an endorsement** is still in the log. Without it, a reply would be sealed for the directory's key, which is wrong for the answer to a rotation, and for a gateway that has not seen one. It is 0.5 MB/s at the peak, and under 1 byte a trade at 500,000/s.
- **Groups of matches** are not exempt from the batch's allowance. A stream is ordered, so they would wait behind their node's new trades anyway.
