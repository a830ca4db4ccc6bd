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
| Batch | At most 4 million trades a core less 1 million, and what fits the smallest replica's memory. A 64th is available at once, and the rest evenly until the close. |
| Order | Other commands go first, in their own window. Trade groups leave by fair queueing over bytes. |
| Funding timeout | It starts when every serving replica has published the calls and those are a majority, and starts again after an outage. |
| A slow replica | An overloaded leader pauses for it, for at most a third of the time. It stops serving when `Admission` is 0.5 s behind a majority's, or `Settlement` 1.5 s. |

The memory limit assumes 768 bytes for each trade of a batch. That is an estimate from about 300 bytes for a funded batch,
with room for three batches in flight. A 1-core replica with batches of 3 million peaked at 1.5 GiB.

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

## Starved machines

On separate, noisy machines, 600,000 trades/s through gateways did not drain in 100 s, and in other runs funded members were excluded. On a quiet host neither happened.
Both appeared once three 1-core replicas, or four gateways, shared their cores with busy loops. Each figure is one run of `kairn load` on a host with a load of 40 to 190,
so only the large differences count.

| Cause | Change | Before | After |
|---|---|---|---|
| Each member kept 65,536 trades in flight: 20 million in all, or minutes of work. A fair round over 320 full groups outlasted the gateways' 3 s timeout, so they sent everything again. | A member's window is what was answered in the last second, and its groups shrink with it. A gateway's timeout is 3 s more than the longest recent wait. These were measured only together. | A replica received 5.8 GB for 5.9 million trades. The rate fell from 149,000 to 24,000/s. | 1.0 GB for 12 million, and no decline. A replica's CPU time per trade fell from 6 to 3.6 µs. |
| Before an overload every member saved a full share, so all counted as light, and went ahead of the busiest. | An empty queue leaves each a 32nd. | At 600,000/s, in two runs: light p99 13.8 and 14.2 s; 224,000/s | 8.1 and 8.7 s; 255,000 and 297,000/s |
| A dealer's node had trades acknowledged faster than it could book them, so its call waited behind them. | Acknowledged trades that are not in the books are limited to half a second of booking. | With a dealer at nice 12 beside a busy loop, its trades rolled in 5 batches; 2.7 million at most | 3 batches; 1.2 million |
| A funding answer tried one slow gateway after another, for a second each. A late batch was looked for at doubling intervals. | The answer also goes to a replica after 400 ms. The interval is a quarter of the lateness. | Gateways at nice 15: 9, 1 and 7 members excluded, in batches 1, 4 and 7 | 35 and 1, in batches 1 and 3. The test in virtual time fails without the copy. |
| After an outage, the funding timeout ran while 320 members reconnected to slow replicas. | No timeout starts until the leader has served for three of its lengths. | 113 and 47 members excluded | none |

A wrong guess: the replicas' 3.3 to 3.6 GiB with starved gateways were blamed on batches of 4 million. With 3 million they took the same, and the cause is not known.
The lower limit stayed, because all later measurements used it. Its own gain was not measured.

| Not built | Why |
|---|---|
| Start the timeout when half of the members have answered | It does not help the members of one slow gateway, and a silent half would cost the others more than one timeout. |
| Let gateways report that they have delivered the calls | An untrusted party could then delay every batch. |
| Limit unbooked trades by the achieved rate, and not by the books' speed | A healthy dealer would wait whenever it verifies a statement. |

What remains:

- A member's window does not limit the trades that its counterparties submit. A node too slow for those is excluded.
- On separate 1-core machines, before the time to reconnect was added, the first batch after a pause of 180 s excluded 130 funded members. The drain then ran at 50,000 to 80,000/s
  for 50 s, a third of the capacity. The cause of that rate is not known. The smaller groups are now below the size limit of hedging, which may add copies.
- On separate 8-core machines at 2,000,000/s, ack p99 was 0.5 to 4.2 s after these windows and 194 ms before. In the worst run the dealer was 5 s behind during the first 25 s.
  A window grows slowly while a round trip takes most of its period, and the limit on unbooked trades delays a dealer whose books lag. Neither was isolated.
- Rates of 600,000/s and more settle 276,000/s and not 300,000. The last batches hold few trades, probably the dealer's alone at its byte quota.

## The first call, and a postponed one

A node looked for an overdue call only after it had seen one, which fits the 35 members that were excluded in batch 1 above. After a postponed close it looked only
every 10 s. It now asks a replica for the schedule whenever the last call does not predict the next close. Two tests in virtual time delay every gateway by 3 s; the
member was excluded in both before the change. Three runs with each gateway at nice 15 beside a busy loop excluded nobody, but neither did three without the change, so only those tests show its effect.

A close that the operator moves forward is still noticed late. And one run of the next section, without gateways or this change, excluded 12 members in batch 1 on a host with a
load of 55. Its cause was not isolated.

## The light members' acknowledgements

Their p99 was seconds. A temporary trace gave each member's latencies in every 250 ms, and which limit stopped the leader. The slow acknowledgements were mostly
not at the closes. They filled the last seven seconds of each batch, and belonged to the light members nearest to the equal share.

Each row is one run of three batches on three 1-core replicas, on a host with a load of 40 to 115. The last two columns are the shares of trades that took over 250 ms.
The host's noise raises both, so their difference is what the leader's queue causes.

| 600,000/s, no gateways | Light p99 | The ten nearest to the share | The lightest members |
|---|--:|--:|--:|
| before | 3.5 s | 86% | 9% |
| a 64th of the batch at once, not a quarter | 1.2 s | 48% | 3% |
| that, and no 96 bytes added to each command (two runs) | 0.5, 0.7 s | 25, 29% | 3, 1% |
| a 64th, and a surcharge of 25% on lanes that hold over 16 KiB a core | 0.7 s | 9% | 9% |

| 450,000/s, 4 gateways, a limit of 170,000/s, a 64th at once | Light p99 | The thirty nearest | The lightest members |
|---|--:|--:|--:|
| a surcharge of 12%, without the 96 bytes | 3.7 s | 23 to 31% | 12% |
| that, savings that grow only in use, and hedges up to 8 s apart | 2.2 s | 16 to 36% | 9% |
| a surcharge of 25%, and savings that a member's lanes share | 0.48 s | 10 to 16% | 10% |
| that, without the 96 bytes | 0.48 s | 11% | 12% |

| Cause | Mechanism |
|---|---|
| The batch's first quarter | The heavy members took it in two seconds. The other eight ran at 225,000/s, where the share is little more than half of its mean. |
| No headroom | A member at 97% of the share recovers from a burst at 3% of its rate. With the surcharge, the dealer got 4% less. |
| Small groups cost more | At 40 groups a second, 96 bytes each were 9% of the share. A command now counts for its payload, and at least 192 bytes. |
| Savings in every lane | A hedge through another gateway found 1 MiB saved there and won, so the member moved: 1,595 moves in one run. Members at 1.4 times the share got all that they offered, while some light ones waited 8 s. This may explain the 25 s on separate machines. |

The costs: a burst at the start of a batch is now admitted at the batch's mean rate. A faulty gateway can spend a member's savings, though not its share.

Counting every item within 64 KiB of the queue's time as light failed: heavy members then took the light ones' reserve, and every overloaded batch exceeded its limit by 6%.

With all changes, alternately with `b33a73f` at 500,000/s for two batches, the light p99 was 545 and 281 ms against 3,850 and 3,703 ms. What remains is the same for all members,
and recurs at the closes. Both followers used their whole core for about 11,000 groups a second, so netting takes its time from acknowledgements.
On a quiet host, at 600,000/s for three batches and alternately with `b33a73f`, it was 210, 287 and 224 ms against 4,096, 3,473 and 3,752 ms. Both settled 256,000 trades/s.

## Overload when both parties submit

At 2,000,000/s on separate machines the rate fell to 250,000/s. The guess was that the second party's lookups leave the memtable. They do, but in a profile of a 1-core
replica behind four gateways, `Settlement` took 29% and snapshots 9%, while the runtime that prepares entries took 23% in all.

`kairn bench --replicas 3 --replica-cores 1 --gateways 4 --matched --rate 500000 --batches 30`, one run on a busy host, stopped after 20 batches:

| Batch | 1 | 5 | 10 | 20 |
|---|--:|--:|--:|--:|
| Settled, in millions | 1.66 | 1.06 | 0.82 | 0.74 |
| Unmatched backlog, in millions | 1.3 | 6.3 | 11.6 | 19.6 |

The fair queue treats a match like a new trade. The light members' trades with a heavy member all pass, but its matches get one share, and wait in its outbox behind its own new trades.
So 40 to 60% of the accepted trades roll. The dealer was a party to a third of them. The replicas spend their time on that backlog, which only the quotas bound.
Whether those quotas caused the steeper fall on separate machines was not shown.

A member's byte quota also charges 256 bytes for each match, as for any repeated id. That limits it to about 15,000 matches a second for each replica core, at each server.

Release 0.6.0 refunds the share and the quota of matches. The outbox moves them ahead of new trades: see [K4](bugs/K4-matched-overload-collapses.md).

## Tests of the known faults

| | fault of 0.4.0 | test |
|--:|---|---|
| 34 | Overload excludes funded members | `replica::followers_that_publish_calls_after_the_funding_timeout_exclude_nobody`, `replica::stalled_majority_stops_trades_and_not_other_commands` |
| 35 | So does the drain after an outage | `replica::outbox_of_a_long_outage_drains_without_a_rolled_trade`, `replica::member_that_reconnects_slowly_after_an_outage_is_not_excluded` |
| 36 | A slow disk delays funding | `member::funds_every_batch_while_the_disk_stalls_and_then_stores_them_in_one_file` |
| 37 | A swap larger than a slice never settles | `ledger::swap_larger_than_a_slice_settles_whole_when_its_member_returns` |
| 38 | A swap waits for another member's backlog | `ledger::swap_does_not_wait_for_the_backlog_of_another_member` |
| 39 | An unchanged backlog fills disks | `ledger::unchanged_backlog_is_neither_read_nor_listed` |
| 40 | A flood exhausts a counterparty's memory | `ledger::quotas_count_rolled_trades_and_the_unsettled_trades_of_a_pair`; `benchmarks/backlog_memory.py` checks the sizes |
