# Overload of market traffic

## Problem

On separate machines at twice the capacity, the dealer's books fell 30 s behind while its cores were mostly idle, four batches settled nothing, and light members' ack p99 was 38 s
([the runs](market-rules-6.md#target-b-first-runs)).

All figures below are from one 32-core host, with builds without LTO and data on tmpfs. Each process had pinned cores, but compilers kept the load average between 40 and 120, so only large differences count.
The host's kernel has no netem, so no run had a real round trip.

## The dealer's node

`market` at 1,000,000/s with 24 members, one replica on five or six cores, and the dealer in a process of its own. A temporary trace divided the time of the task that reads its events.

The first guess was the transport: a page at a time, a fixed window, or the replica's budget for reads from disk. It was wrong. From the second second on, that task waited for pages for under 1% of the time.
It applied them for 96%, on one thread, at 13 to 20 MB/s of the 25 that arrived. That is why seven of eight cores were idle.

| Cause | Evidence | Change |
|---|---|---|
| Each match searched its batch's rows exponentially from the first, which missed the cache at most steps. The books' benchmark has 120,000 rows and matches in order, and hid it. | 49% of the samples in `apply_page` | A list of 4-byte keys, searched from its end. A match reads its row only if the state can change. |
| Each batch grew its tables from nothing, into fresh pages. | 26% | They start at the previous batch's size. |
| An insertion into the key index missed the cache, and the next atomic operation waited for it. | 7% | 64 insertions at a time. |
| Readers kept the books' lock while a blocking thread woke up: each hold, and the lookup of waiting rows, 16,384 at a time. | 20 to 40% of the task's time, after the changes above | Up to 2,048 lookups run inline, with their keys hashed before. A row with a match number needs none. |
| Nothing limited a node's own rows to the speed of its books. Release 0.6.0 had such a limit, and the new outbox lost it. | `member_that_submits_faster_than_it_books_is_not_excluded` | See below. |

The first three changes were measured together. `apply_page` took about 2.9 µs of processor time a trade before, and 1.4 after. The dealer missed the first call before, and answered it after.

**The limit on unbooked rows** (`kairn-outbox/src/books_window.rs`) is what the books apply in a third of the time until the next call must be answered: 0.7 s at the close, and 4 s just after it.
A limit on the age of the oldest unbooked group was rejected by reasoning. It takes a replica's close for the node's own lag, and a drained outbox is answered long before that age shows. A constant
half second would stop a healthy dealer after each statement, when the lag is harmless.

## The leader's queue

At 200,000/s on three 1-core replicas, which is less than twice their capacity, the light members' median acknowledgement took 3.2 s. Reading the queue found three causes.

| Cause | Mechanism | Change |
|---|---|---|
| The refund of matches inverted the fairness. | A member that lags finds that its rows have become matches, which are free. One that keeps up submits first, and pays for every row. So the equal share fell until nearly all members lagged. | Two tiers (`tiered_queue.rs`). Light members go first, and count rows. Refunds apply only among the heavy ones. |
| A refund came too late. | It lowered a lane's virtual time after an item had left. A striped stream has one item in its lane at a time, so each group of matches waited for its whole length. | The refund shortens the wait of the lane's first item. |
| The outbox gave matches half of a full stream. | A dealer's groups were then refunded by half at most. It got two shares, and needs about fifty. | New trades keep a 16th. |

The host was too busy to compare policies, so `kairn-coordinator/tests/overload_model.rs` runs the real queue in a fluid model of `market`: 320 members with their windows, a capacity of 200,000 rows a second, and a close that
takes a quarter of it. Each cell is the share of the light members' rows that took over 250 ms, and the trades that both parties had submitted, as a share of the capacity, over 30 s.

| Queue | Matches' part of a group | 1.2 times the capacity | 1.5 times | Twice | Four times |
|---|--:|--:|--:|--:|--:|
| one tier, as before | a half | 12%; 87% | 7%; 70% | 15%; 64% | 73%; 65% |
| one tier | 15/16 | 20%; 90% | 16%; 79% | 27%; 78% | 85%; 79% |
| two tiers | a half | 5%; 82% | 3%; 70% | 0%; 59% | 0%; 65% |
| two tiers | 15/16 | 6%; 83% | 3%; 74% | 0%; 72% | 0%; 84% |
| as built; heavy groups also wait during a close | 15/16 | 7%; 86% | 2%; 78% | 0%; 75% | 0%; 79% |

**The two parts of target H conflict on this traffic.** At twice the capacity, 243 members are below the max-min fair share. They send 60% of the rows that the network can take, and the heavy members' matches of those
trades need another 42%. So 90% settles only if heavy members get almost no new trades, and light ones no room for bursts. The model charges a match as much as a new trade. At half of that it gave 81 to 88%.

| Option | Result |
|---|---|
| A credit of 110% of the heavy members' share, not 120 or 125% | 2 to 6 points more settle in the model, which has no bursts. |
| Every signer starts an overload with 8,192 rows of credit, not 4,096 | At four times the capacity, 10 to 12% of the light rows were late, because the heavy members stayed light for seconds. |
| Every signer starts with 2,048 rows | In a real run at 1.1 times the capacity, one close made many members heavy for the rest of the load. A signer now starts with as many rows as it has sent before, up to 16,384 a core. |
| A heavy signer keeps earning credit | Rejected by reasoning. Each then gets the light share, which is the first row of the table without its refunds. |

The price of the last choice: a member near the share that becomes heavy in a burst stays so until its backlog is gone. Those are the late rows at 1.2 and 1.5 times the capacity.

## Acknowledgements during a close

[Rules 6](rules-6.md#stages) need a queue before `Settlement` that memory bounds, but the leader still stopped all trades after one second's work. At 1,000,000/s on one replica it proposed none for 1.5 s of a close.
The window is now three seconds' work, and four for light members, within the million trades a core that `Admission` may be ahead. Under overload heavy members still fill only a quarter of a second.
The leader now also counts as overloaded when 256 KiB have waited for half a second, because matches by number are too short to reach the earlier threshold.

## The dealer on separate machines

With the first section's changes, 750,000/s met target B's limits. At 1,000,000/s the dealer answered 280,000 rows a second until its first statement, and then 100,000 or fewer, with idle cores. It never recovered.

| Cause | How it was found | Change |
|---|---|---|
| The load driver's checker held the lock of the node's observer while it hashed a statement's trades. The books stood still for that time, which grew with the backlog. | By reading, after the log had placed the stall right behind each statement. The first trace had hidden it in the time of `apply_page`. | The checker has a lock of its own. |
| The limit on unbooked rows averaged the books' speed over their busy time. One stall cut the limit, and books that the limit left idle forgot the stall slowly. | By reading; `limit_recovers_from_one_slow_page` | Earlier pages keep at most 80% of their weight at each page. |
| The books' lock is fair. A reader in a busy task is granted it, and holds it until that task is polled. | The trace: up to 0.85 s a second of waiting, while the driver's task generated its backlog of rows | A lookup that must wait gets a task of its own. |

## A pause without an end

With 2,048 members at 100,000/s on separate machines, the dealer once waited 5.4 s while the network served the others. The logs show no cause. By reading, one fits: the leader pauses heavy trades for a slow replica until
that is within 40 ms, but light trades go on, so it may never get that close. A pause now ends after 200 ms (`replica_that_stays_behind_pauses_heavy_trades_only_briefly`).
A lost group would give the same time, because a gateway repeats one after 4 to 5 s and a group above 32 KiB is not hedged. No way to lose one was found. The run was not repeated.

## Funding on a slow network

The timeout starts when the replicas have published the calls, so the delay of starved gateways still counted against the members. The leader cannot see that delay, but it sees its effect: most members are late together.
If half of them need over a quarter of the timeout, funding now stays open until no answer has arrived for a quarter of it, and for three timeouts at most. One late member (F361) does not trigger that, and F359 has the same bound as before.
It is shown only in virtual time. It does not help the members of one slow gateway, which move to a replica instead.

## The limit of a batch

A batch now takes only what fits beside the unsettled trades of earlier batches, at 256 bytes each. Runs here took about 230. The floor is a 64th of the limit, and light members may exceed it by a 16th.
So one member's unpayable trades slow the other heavy members, but only once memory is nearly full, and [the backlog is still not bounded](bugs/K9-starved-replica-memory.md).

| Not built | Why |
|---|---|
| A limit from the resident size | The allocator keeps freed memory, so that size never falls. |
| A limit from the measured time of a close | The windows already follow the measured speed of both stages, and the limit by cores bound no run here. |
| Stop only the members with the most unsettled trades | The leader can stop only a whole stream, with its matches, so two members could block each other for ever. It needs a quota in the ledger. |

## The two tiers in real runs

The model was too kind. On separate machines that were too slow for 1,000,000/s, the dealer's oldest requests advanced by only 16,000 rows in 30 s. Its back office has at most 500 requests open. Once their matches were gone it had
only new trades, which got no refund, while the other heavy members' groups were nearly free. The model shows the same when it runs for 120 s instead of 30.

A heavy member now has 1 to 32 shares, by the matches that it owes relative to the member that owes most, for all of its rows. Two members that never match can keep 32 shares, which leaves every other heavy member one.

| The model for 120 s, rows a second | The dealer | The heavy member with the least | Max-min fair share | Matched |
|---|--:|--:|--:|--:|
| twice the capacity, a refund for each match | 7,853 | 293 | 1,020 | 78% |
| twice the capacity, shares by owed matches | 10,214 | 542 | 1,020 | 78% |
| 1.2 times, a refund for each match | 10,777 | 3,274 | 5,280 | 88% |
| 1.2 times, shares by owed matches | 16,273 | 2,391 | 5,280 | 88% |

These are single runs of `market` at 440,000/s for two batches, on three 1-core replicas with two gateways. A run at 240,000/s had kept up until its first close. The first row's build also lacks later work on the replica's cost, and its run
was ended before its report. The last row had 64 shares at most, not 32.

| Queue | Settled in batches 1 and 2, millions | Light ack p50; p99 | The dealer's requests answered after 12 s, in rows |
|---|--:|--:|--:|
| one tier | 1.37; 0.92 | | |
| two tiers, a refund for each match | 1.63; 0.54 | 92 ms; 18 s | 91,000 |
| two tiers, shares by owed matches | 1.85; 0.55 | 144 ms; 23 s | 243,000 |

**Target H is missed.** The members' checks passed, and a replica stayed below 2 GiB. But only about half of the capacity settles, and the second batch settles less than with one tier. What stands in the way, by the leader's trace:

- A light row is nearly always a new trade in a small group, and costs several times as much as a heavy member's match. The light members alone therefore fill the core, and the batch's allowance, which stops heavy members' matches too.
- Heavy groups then wait for seconds at a time, nobody earns credit, and the larger light members become heavy until the load ends. That is probably their p99.

The plan was to earn credit by cost and not by rows. [overload-shares.md](overload-shares.md) has what was built instead.
