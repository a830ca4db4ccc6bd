# K5: a funded member is excluded under overload

Status: open

**Found by** a model measuring release 0.5.0.

**How it showed.** One of three runs of `kairn bench --gateways 4 --rate 1500000 --batches 4` on 32 saturated cores excluded a funded member. Its trades settled later.

It repeats on six cores of a busy host, with `kairn load` at 600,000/s, three 1-core replicas, and four gateways that share one core with a busy loop. One run each:

| Members | The gateways' niceness | The host's load | Excluded, by batch |
|--:|--:|--:|---|
| 4 | 12 | 46 | none in five |
| 4 | 19 | 46 to 200 | 2, 0, 0, 0, 0 |
| 320 | 10 | 200 to 300 | 273, 118, 2, 70 |

**Cause.** The funding timeout starts when the replicas have published the calls, but a call follows all of the batch's trades in the member's stream. Nothing limits a counterparty's trades
to the rate at which the member books them. A member that is further behind than the timeout misses its call. In the second run, three members also found their call overdue only 1.4 s after the close.
That the first run of all had this cause was not shown. F86, which is fixed, was another.

**A failed attempt.** Waiting longer was tried in the test's scenario, by raising the funding timeout. These are the trades that rolled, of 200,000:

| The books' time for a page | Timeout of 2 s | 4 s | 8 s | 16 s |
|--:|--:|--:|--:|--:|
| 250 ms | none | none | none | none |
| 1 s | all | all | none | none |
| 2 s | all | all | all | none |

The wait that is needed grows with the member's lag, and soon exceeds the batch interval of 10 s. A member that does not answer would cost everybody that wait. Pacing the counterparties was not built: only the member knows
its booking rate, so it needs a new message, and a queue for each counterparty in the submitters' outboxes.

**Mitigations.** The books are faster, a node limits its own rows to their speed, and funding stays open while a slow network delivers answers ([overload](../overload.md)). A node that is too slow for its counterparties' trades alone is still excluded.

**Why it is open.** The leader cannot tell a slow member from one that stalls on purpose, so waiting for it would let any member delay every batch. Slowing its counterparties would let it throttle them.
No trade is lost or settled wrongly.

**Test.** `funded_member_whose_books_are_slower_than_its_counterparty_is_not_excluded` is expected to fail.
