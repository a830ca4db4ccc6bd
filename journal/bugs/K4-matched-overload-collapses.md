# K4: throughput collapses under overload when both parties submit

Status: fixed

**Found by** a model measuring release 0.5.0.

**How it showed.** An offered 2,000,000 trades/s fell to 250,000/s, and the unmatched backlog kept growing. See [flow control](../flow-control.md).
It repeats on six cores: with `kairn load`, three 1-core replicas, 64 members, `--matched`, 400,000/s and batches of 5 s, each batch from the third on rolled 610,000 to 830,000 trades,
and those that settled fell from 1.6 million to 0.5 million.

| Cause | State |
|---|---|
| The leader gave a member one share for its matches, however many counterparties each had a share for new trades with it. | Fixed. A match's bytes are refunded to its lane, but for a 64th. |
| The quota charged each match 256 bytes, as a repeated id. Above about 14,000 matches a second for each core, a member fell behind even without overload. | Fixed. A match costs its own bytes. |
| A match waits behind the new trades in its member's outbox. | Fixed. The outbox moves it ahead. |

**Fix in the replicas.** `Admission` answers a match and a repeat alike. So each replica counts, for each member, the trades accepted against it under a matched agreement, and
takes that many of its duplicates for matches (`ExpectedMatches`). A flood of repeats is throttled as before. No result, format or message changes.

If both back offices submit on their own, the member that is behind has only matches at the head of its outbox, so it now catches up. One that submits a trade only after it has
received it, as `--matched` does, has its matches behind its own excess of new trades. That fix alone therefore left the collapse.

One run each of that layout for 50 s, with development builds, on a host with a load of 135 to 170:

| Offered | Without the fix | With it |
|---|---|---|
| 120,000/s | The trades that a batch rolled grew to 90,000, and acknowledgements took up to 10 s. | No batch rolled more than 1,000, and the last acknowledgements took up to 0.6 s. |
| 400,000/s, 2 gateways | 3.9 of 5.5 million accepted trades were unsettled at the end. | 3.4 of 5.5 million. |

**Fix in the outbox** (`outbox/known_trades/matches.rs`). While the main queue exceeds the window of unanswered trades, a task reads the counterparties' unmatched trades from the books, and looks each up among the
unanswered rows. It then visits the chunks, newest first and one for each acquisition of the lock, and moves the matches into a chunk of priority 1. That is the record of [F116](F116-restart-reorders-lane-rows.md), so a restart keeps the order.
A row with a variant never moves, and nothing moves during a takeover. The row stays in the main queue, so lanes, fences and earlier rules treat it as if it had been submitted sooner.

`kairn bench --replicas 3 --replica-cores 1 --members 16 --instruments 2000 --matched --rate 300000 --batch-interval-ms 5000` on six cores of a host with a load of 120 to 190, with development builds.
These are the backlogs in millions, from runs in the order without, with, with, without:

| Batch | 2 | 4 | 6 | 8 | Settled in batch 8 |
|---|--:|--:|--:|--:|--:|
| without | 0.57, 0.54 | 1.31, 1.35 | 2.03, 2.23 | 2.64, 3.04 | 0.31, 0.32 |
| with | 0.56, 0.50 | 1.18, 1.21 | 0.97, 1.24 | 0.85, 0.96 | 0.59, 0.39 |

With 64 members at 400,000/s, the members' three cores were the limit, and both builds excluded many members ([K5](K5-funded-member-excluded-under-overload.md)). After ten batches the backlog was 3.3 million and growing without the change, and
2.3 million and level with it. But that run excluded up to 63 members against 36, and accepted 4.5 million trades against 5.5. A compiler ran beside both, so the search's part in that is unknown. No run was longer than a minute.

**Not covered.** An outbox with 5,000,000 rows refuses a request of matches like any other. The back office then decides what it submits first.

**Rejected.**

- Sending matches ahead as is done for rows that a quota refuses. That search copies all queued rows under the outbox's lock, and needs rules 5.
- Recognising a match when it is submitted. That misses a row that is queued before the books have its trade, and hashes every received trade also without overload.
- Stopping a member's new trades while many of them are unmatched. Its own matches would wait behind them, so two members could block each other.
- Priority for a member with many unmatched trades against it. Two members could keep it for ever by not matching.

**Cost.** While a member catches up under overload, it gets up to 64 shares. The counts start at 0 in each process, so matches of earlier trades are charged as before.
Matches of trades that are six batches old are still limited in flight, because they read the disk.
While its outbox has a backlog, a node searches for up to a fifth of the time, and stores a queued row again up to eight times. Further matches in that row's chunk do not move.

**Tests.** `matches_keep_up_with_two_counterparties_under_overload` left 61 of 120 groups unmatched without the refund, and 7 with it. `matches_keep_up_above_the_quota_for_repeated_trades` left 76 of 160 without the fix.
`match_does_not_wait_for_the_new_trades_in_its_outbox` and `only_matches_without_a_variant_move_ahead_and_a_restart_keeps_that_order` cover the outbox.
