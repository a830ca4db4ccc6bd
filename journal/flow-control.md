# The leader's flow control

## Problem

In 0.4.0, three 1-core replicas settled 250,000 trades/s whole, and nearly nothing at 400,000/s: 319 or 320 funded members were
excluded. Five 8-core replicas settled 12% at 2,000,000/s.

The leader's window ended at its own `Admission`, and the funding timeout began with its own `Settlement`. But members use the
followers, which also carry their connections and are therefore slower. The followers fell behind without bound, and published each
call after its timeout. Adaptive intervals reacted to the latency, but limited messages and not trades.

## Choice

`kairn-coordinator/src/flow` has the rules, without I/O.

| Part | Rule |
|---|---|
| Reports | A follower's reply to an append or heartbeat says what both stages have applied. That adds no packet. While a window is full, the leader asks every 15 ms. A 0.4.0 follower sends none, and counts as level with the leader. |
| Windows | The trades that a majority has not acknowledged are at most what it acknowledged in 80 ms. Those that it has not published are at most one second's. |
| Batch | At most 4 million trades a core, and what fits the smallest replica's memory. A quarter is available at once, and the rest evenly until the close. |
| Order | Other commands go first, in their own window. Trade groups leave by fair queueing over bytes. |
| Funding timeout | It starts when every serving replica has published the calls and those are a majority, and starts again after an outage. |
| A slow replica | An overloaded leader pauses for it, for at most a third of the time. It stops serving when `Admission` is 0.5 s behind a majority's, or `Settlement` 1.5 s. |

The memory limit assumes 768 bytes for each trade of a batch. That is an estimate from about 300 bytes for a funded batch,
with room for three batches in flight; it was not tried under a memory cap.

## Options

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Windows of fixed bytes per core | The same bytes are 60 ms on one machine and 5 ms on another. Time is what a member notices. |
| Pace by the majority alone | A follower that is 10% slower falls behind without bound. Its members move to the next follower, which then becomes the slower one. |
| Pace by every replica | One slow machine sets the network's rate. |
| Poll the followers on the connection for attestations | It costs packets, and after a partition that connection can recover seconds later than Raft's. |
| Round robin, or fair queueing by start time | Behind 300 backlogged members with groups of 100 KB, a light member waits a whole round: 3 s on one core. Ordering by end time lets it pass. |
| Admit freely until the batch is full | A flood takes the batch in its first seconds, and everybody waits for the next. |

## Evidence

Each test of `kairn-replica/tests/cluster/flow_control.rs` failed before the change, in virtual time:

| Case | Before | After |
|---|---|---|
| Followers publish 400 ms late; the timeout is 200 ms | the answer is rejected as too late | settles |
| An outbox drains through a slow follower after 180 s without a majority | the same | settles |
| A majority's `Settlement` stalls under a flood of 60,000 | all are admitted | fewer than half |
| One follower stalls | it keeps serving | it stops, and the others settle |
| A flood fills the batch | another member's trade waits for the next | it is in this one |

One run on separate machines, at `635cd98`, which has this change and still 0.4.0's client and storage: five 8-core replicas, 320 members on 41
machines, 2,000,000 trades/s offered for four batches. By the leader's log all 80 million trades settled, in six batches of 11.6 to 16.5 million.
None rolled, nobody was excluded, and the leader's finality was 0.6 to 1.7 s. The disks wrote 240 MB/s, which is their limit.
Two replicas lost 3.3 and 5.7 of their 8 cores to other tenants; they stopped serving and came back by themselves.
The members' checks were not merged, because the script ended four of their machines early.

Fairness was visible there. The dealer offered 600,000 trades/s, and got about 30,000 until the other members had drained their outboxes.

The pause for a slow replica is shown only in a model (`windows.rs`): a follower that is 10% slower stays within 200 ms and sets the rate, and one at half
the speed costs under 2%.
