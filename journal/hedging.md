# A member whose replica lags

## Problem

A member is answered by the follower that it uses, once that follower has applied the command. A follower
that stalls, or has a slower processor, therefore sets the tail latency of a quarter of all trades, although
the command has committed and other replicas could answer.

## Options

| Option | Result |
|---|---|
| Shedding: replicas compare their mean latency twice a second, and a slow one asks a quarter of its members to move | Built first, and removed. It needs a second to act, so it does nothing for a stall. On saturated 1-core replicas each one in turn was the slowest: one follower got 5,558 packets a second and another 1,794, and every move cost a TLS handshake for the event stream. |
| Send every late command to the standby too | Not built. A stall of the whole cluster would double its load. |
| Send one late command to the standby, and move if it answers clearly first | Chosen. |

The member already holds a standby stream, and a repeated command applies once. The delay before a hedge
grows by a quarter with each hedge and shrinks by 0.5% with each answer. So it needs no setting: about one
command in 45 is hedged, on loopback, between sites or under overload.

The standby must win by a quarter of that delay. Without this margin both replicas would answer together after
a common stall, and half of all members would move. A member returns after 2 s, and that time doubles while the
lag recurs. Only from 8 s on does the event stream move too.

## Result

At 1,050,000 trades/s, single runs with spreading: ack p50 / p99 was 30 / 108 ms with shedding and 27 / 123 ms
with hedging instead. That is no gain by itself: a trace showed that the tail was then in the first batch, on
every replica at once (`capacity.md`). In the client's tests a replica that answers 300 ms late costs one
command 54 ms, and the next ones nothing.

A first version stopped counting a replica's silence once a hedge had moved the commands away, so the event
stream stayed with a dead replica for 2.5 s instead of 0.5. An existing test found that.

## Members that did not leave a slow follower

Under `slow-follower` one member once waited 2.1 s, and in most faults some waited 500 ms, the silence timeout. A
temporary trace of each client with a command older than 200 ms showed two defects.

- **The standby was the leader.** A client learns who leads only from an open stream, and forgets it after 30 s. So
  at the start, and for 10 s in every 40, about a quarter of the standbys go to the leader, which never takes over. Each
  hedge then answered one command and lengthened the delay, up to 1 s. Such a standby is now replaced as soon as the
  active replica lags. Replacing it always was not built: that would add handshakes to every election.
- **A hedge outlived its standby.** When the standby was replaced during a hedge, its reply never came, and no further
  hedge was sent until the active replica answered. With the first fix alone, all 7 remaining trace lines (of 571) were
  one such wait of 0.9 s.

`kairn bench --replica-cores 1 --batches 4 --audit never` with `slow-follower` five times, data on a tmpfs. The two builds
of a seed ran side by side on 10 cores each, with other work on the host.

| seed | build | ack p99 / max (ms) | longest gap of a member (ms) | `slow_ack_share` of the five faults |
|--:|---|--:|--:|--:|
| 1 | before | 181 / 1,409 | 685 | 0.7 to 5.2% |
| 1 | first fix | 43 / 938 | 927 | 0.3 to 1.7% |
| 2 | before | 162 / 688 | 556 | 0.2 to 10.8% |
| 2 | both fixes | 46 / 119 | 106 | 0.1 to 3.5% |
| 3 | before | 103 / 729 | 506 | 0.1 to 7.9% |
| 3 | both fixes | 46 / 141 | 88 | 0.1 to 1.1% |

The share includes the slow follower's own members. It depends on the host: while builds saturated the other cores, with
6.5% steal time in one sample, the old build had 14 to 45%, and 8% under `delay-settle`, which slows no acknowledgement.

**Not fixed.** A slow follower that comes soon after other faults still holds some members. Directly after `restart-all`,
`kill-leader` and `slow-disk`, a member's longest gap was 582 ms, and the share 4.4%. A traced run with the first fix (592 ms,
15.8%) showed two causes.

- A hedge races the oldest command, on which the active replica has a head start of the whole delay. A lag below the delay
  therefore goes unnoticed, and the delay grows to match it. After a slowdown of the whole cluster the delay starts high. In at
  least 737 of 923 trace lines the member stayed although its standby was an open stream to another follower. Hedging the newest
  command would be a fair race, but would reorder commands. Hedging all of them would add load to a common stall.
- In at least 128 lines the standby was still the leader. By the code, replicas that failed in the last 30 s rank below it.

## Lost and rejoining followers

The same command with five or six batches, after both fixes, or the first. Each figure is one fault's `slow_ack_share`, which
includes the members of the lost replica, so it cannot show whether the others' p99 stays within 50 ms.

| fault | host idle before and after the run | another run or a simulation beside it | longest gap of a member |
|---|--:|--:|--:|
| `kill`, one follower | 1.0% | 1.5, 3.9, 33% | 76 to 215 ms |
| `kill`, two followers | 3.5, 8.8% | 4.6, 4.8, 6.9, 9.3, 20% | 135 to 217 ms |
| `empty-disk`, a follower | 0.6, 4.5% | 0.3, 0.4, 3.1, 8.4, 24% | 66 to 147 ms |
| `history-reads` | | 0.7% | 91 ms |

In the one traced run, no command was older than 200 ms at a tick. The likely cause is capacity, and it was not isolated: a 1-core
replica used 60 to 70% of its core in one sample, and a lost follower's members and their handshakes go to the others.

## A later first hedge, and the two remaining causes

The least delay became 50 ms ([peak.md](peak.md#the-close-traced)), which would have made the first cause above worse. Two changes address both causes. An answer
within 25 ms shrinks the delay by an eighth, so it recovers within a second of a slowdown's end; under overload no answer is that fast, so the rate of hedges there
is unchanged. And while the active replica lags, a follower that failed lately ranks above the leader as a standby.

`--batches 5 --faults kill,slow-follower,empty-disk,kill,slow-follower`, one run each, with the changes together: ack p99 fell from 1,090 to 50 ms, and the
longest gap of a member from 920 to 103 ms. Always growing the delay was kept, also when the standby wins: it is what damps hedges under overload.

## The members of the other replicas

The report now splits each fault's latencies by the replica that a member used just before it. The first guess was that a lost follower would not show in the others'
latency at all. One killed follower costs them about 10 ms at the 99th percentile, and two cost 55 to 75: the two that remain take twice the members on one core, and every commit
needs both. A slow follower leaves their acknowledgements alone, but delayed finality for everyone to as much as 830 ms. The likely cause is that its members read their funding calls late,
because an event stream leaves a replica only after a persistent lag. Neither cause was isolated, and neither was fixed.

## A gateway with a steady lag

Target D allows twice the ack p99 beside a slow gateway. To see whether the hedge achieves that, one client submitted 100 groups a second through one of two gateways, in virtual time.
Then both directions of its link to that gateway became slow. The figures are that one member's p99 in ms, in three successive periods of 6 s, from one seed.

| All links, ms; p99 | The slow link, ms | Before | Least delay of 20 ms | **Comparison** | Both |
|---|---|--:|--:|--:|--:|
| 1 to 2; 14 to 18 | 20 | 50, 50, 50 | 20, 16, 14 | 50, 50, 50 | 20, 16, 14 |
| | 30 | 70, 70, 70 | 20, 16, 14 | 70, 16, 14 | 20, 16, 14 |
| | 40 | 46, 16, 14 | 20, 16, 14 | 46, 16, 14 | 20, 16, 14 |
| | 1 to 50 | 104, 106, 106 | 34, 16, 14 | 99, 16, 14 | 34, 16, 14 |
| 1 to 8; 52 to 58 | 20 | 87, 83, 82 | 83, 83, 84 | 83, 84, 49 | 85, 87, 86 |
| | 30 | 102, 103, 104 | 103, 102, 104 | 97, 51, 52 | 100, 51, 57 |
| | 40 | 81, 48, 49 | 123, 123, 125 | 117, 50, 51 | 89, 55, 54 |
| | 1 to 50 | 120, 126, 125 | 120, 119, 122 | 115, 96, 55 | 112, 52, 51 |
| | 150 | 82, 52, 49 | 82, 52, 52 | 86, 50, 54 | 85, 53, 49 |

The first guess was that hedges start too late. But the second group of rows, whose p99 is that of target A, gains nothing from a least delay of 20 ms. The cause is the one above: the delay grows to match a lag, and the hedge then
never wins. The member stayed with the slow gateway for good, while it hedged one command in 43.

**The comparison** uses the same hedges, and sends no others. It measures a hedge's own round trip, also if the active gateway answers first. If three in a row take under half of the active gateway's mean over 16 replies, the member moves.
The end of a common stall gives one such sample, and not three. No run moved a member without a slow link. The member avoids that gateway for 20 s, and longer if the lag recurs. At first it was 2 s, as after a lost race. The table has that version, and hides its defect, because a stream older than 10 s is closed at a move.
In the regression test the stream is younger, and the p99 of the second period stayed at 70 ms until the time was raised. Replicas are not compared, because on saturated ones each in turn is the slowest (see shedding, above).

**The least delay stays 50 ms.** The lower one helps only where the p99 is far below 50 ms. In the second group it raised the hedges without a fault from 12 to 18 in 1,200 commands to 26 to 29, and early hedges have [slowed closes](peak.md#the-close-traced) before.
It was not measured on real machines, and is `experiments/earlier-hedge.patch`, with this experiment.

**Still missed.** A lag that keeps replies within 50 ms causes no hedge, so it goes unnoticed. Until the move, the member's p99 can be slightly above twice the normal one, and on fast links several times that.
The comparison needs three hedges, which take about 130 commands once the delay has grown. Target D was not measured on separate machines.
