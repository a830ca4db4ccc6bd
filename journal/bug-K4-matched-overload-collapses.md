# K4: throughput collapses under overload when both parties submit

Status: open (two of three causes are fixed)

**Found by** a model measuring release 0.5.0.

**How it showed.** An offered 2,000,000 trades/s fell to 250,000/s, and the unmatched backlog kept growing. See [flow control](flow-control.md).
It repeats on six cores: with `kairn load`, three 1-core replicas, 64 members, `--matched`, 400,000/s and batches of 5 s, each batch from the third on rolled 610,000 to 830,000 trades,
and those that settled fell from 1.6 million to 0.5 million.

| Cause | State |
|---|---|
| The leader gave a member one share for its matches, however many counterparties each had a share for new trades with it. | Fixed. A match's bytes are refunded to its lane, but for a 64th. |
| The quota charged each match 256 bytes, as a repeated id. Above about 14,000 matches a second for each core, a member fell behind even without overload. | Fixed. A match costs its own bytes. |
| A match waits behind the new trades in its member's outbox. | Open. |

**Fix.** `Admission` answers a match and a repeat alike. So each replica counts, for each member, the trades accepted against it under a matched agreement, and
takes that many of its duplicates for matches (`ExpectedMatches`). A flood of repeats is throttled as before. No result, format or message changes.

If both back offices submit on their own, the member that is behind has only matches at the head of its outbox, so it now catches up. One that submits a trade only after it has
received it, as `--matched` does, has its matches behind its own excess of new trades. The backlog then grows while that excess does, up to the quotas.

One run each of that layout for 50 s, with development builds, on a host with a load of 135 to 170:

| Offered | Without the fix | With it |
|---|---|---|
| 120,000/s | The trades that a batch rolled grew to 90,000, and acknowledgements took up to 10 s. | No batch rolled more than 1,000, and the last acknowledgements took up to 0.6 s. |
| 400,000/s, 2 gateways | 3.9 of 5.5 million accepted trades were unsettled at the end. | 3.4 of 5.5 million: **the collapse remains.** |

**Not built.**

- Sending matches ahead in the outbox, as is done for rows that a quota refuses. That search copies the ids of all queued rows under the outbox's lock, and reads every pending trade.
  With millions of each, in every second of an overload, it would delay funding answers (K5). It needs an index of the unmatched trades by id, and changes the order of a member's rows.
- Recognising a match when it is submitted, from a bounded set of the trades that arrived while the outbox had a backlog, and queueing it first. This is the likeliest fix. The row must still not pass
  a variant, an inherited copy or its lane, also after a restart, and a mistake there settles wrong terms.
- Priority for a member with many unmatched trades against it. Two members could keep it for ever by not matching.

**Cost.** While a member catches up under overload, it gets up to 64 shares. The counts start at 0 in each process, so matches of earlier trades are charged as before.
Matches of trades that are six batches old are still limited in flight, because they read the disk.

**Tests.** `matches_keep_up_with_two_counterparties_under_overload` left 61 of 120 groups unmatched without the refund, and 7 with it. `matches_keep_up_above_the_quota_for_repeated_trades` left 76 of 160 without the fix.
`match_does_not_wait_for_the_new_trades_in_its_outbox` is expected to fail.
