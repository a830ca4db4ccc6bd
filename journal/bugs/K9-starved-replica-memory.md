# K9: a starved replica exceeds its memory

Status: open

**Found by** a model measuring release 0.5.0.

**How it showed.** 1-core replicas behind starved gateways took up to 3.6 GiB, against a limit of 3. See [flow control](../flow-control.md).

**Cause.** Probably the rolled trades of the members that those runs excluded (K5). The leader's limit counts only a batch's new trades, so it admits full batches on top of any backlog.
These are single runs of `kairn load` for 55 s, at 600,000/s on three 1-core replicas. None reached 3 GiB in that time, so the cause of the first figure is inferred.

| Members | Run | Most trades that a batch rolled | A replica's memory |
|--:|---|--:|--:|
| 4 | starved gateways, nobody excluded | 0 | 0.66 GiB |
| 4 | starved gateways, 2 excluded once | 1.1 million | 0.92 GiB |
| 4 | no gateways, `dealer-default` | 5.5 million | 1.87 GiB |
| 320 | starved gateways, up to 273 excluded | 2.6 million | 1.83 GiB |
| 320 | no gateways, `dealer-default` | 1.6 million | 1.80 GiB |

So starved gateways alone did not cause it, and a rolled trade costs about 240 bytes. Only `max_pending_trades` bounds those, at 12 million for each submitter.

**A failed attempt.** The leader lowered its limit so that all unsettled trades fit three batches, with and without a floor. In virtual time, with batches of 10,000, one member stopped funding and submitted 200,000 trades.
After 40 s a funded member submitted one.

| The limit's floor | Unsettled after 20 s | After 40 s | The funded member's trade |
|---|--:|--:|---|
| the whole limit, as today | 200,000 | 200,000 | answered in 36 ms |
| a 16th | 81,000 | 141,000 | answered in 1 s |
| none | 30,000 | 30,000 | timed out after 20 s |

**Why it is open.** Without a floor the test passes, but one member's unpayable trades stop everybody's new ones, including those that would pay for them. With a floor, the backlog only grows more slowly, and that member
throttles the others. A limit for each submitter exists already, as `max_pending_trades`. A bound on the sum needs the backlog on disk. No trade is lost or settled wrongly.
The fix of [K4](K4-matched-overload-collapses.md) removed one source of rolled trades.

**Mitigation.** The limit with a floor is now built, because light members have their own tier and pass it ([overload](../overload.md#the-limit-of-a-batch)). The backlog still grows at the floor's rate.

**Test.** `rolled_trades_lower_the_limit_of_a_batch_and_a_light_member_still_trades` covers the mitigation. `backlog_stays_within_twice_max_unsettled_trades` is expected to fail. Both count trades, and not bytes.
