# Generated workloads

## Problem

A member on its own machine must generate its own trades from a seed, for runs of 120 million trades.
So opening balances cannot be computed from the trades, and yet `delivery-fails` needs 2% of each
batch's net deliveries short, and `dealer-default` needs cover tight enough for a cascade.

## Shortages

| option | result |
|---|---|
| Open 2% of the holdings at zero | Not built. Those fails never clear, so the short share grows with every batch |
| Make a few trades larger than the seller's holding | Not built. Readmission would only have to drop the one large trade, which is too easy |
| A fixed cash limit per member | Not built. With symmetric flows, removing the dealer makes the others' nets smaller, so few go short |
| Ample balances, and caps computed from each funding call | Chosen. Exact at any rate and length |

The cost is that these two workloads cannot be written as scenario files. On the real ledger, at
40,000 trades/s (`measure_audit` in `kairn-audit`):

| workload | members excluded | rounds | new trades settled in their first batch |
|---|--:|--:|--:|
| `dealer-default`, batches 2 to 4 | 96 to 111 | 7 to 11 | 69.3 to 69.6% |
| `delivery-fails`, batches 1 to 4 | 318 to 320 | 1 | 99.0 to 99.1% |

## Opening balances

If every member could sell every instrument, the run would open with 19.2 million balances. Instead a
member holds a fixed number of instruments per octave of popularity, more if it is large, and a sale
moves to the nearest one held. Each row is one batch of 400,000 trades:

| per octave | member weight by rank r | balances | instruments traded | edges | legs |
|--:|---|--:|--:|--:|--:|
| 128 | (r + 1)^-0.875 | 520,188 | 38,881 | 38,441 | 318,686 |
| 256 (chosen) | (r + 2)^-0.875 | 869,922 | 40,701 | 39,984 | 324,703 |

Generating a trade takes 75 to 107 ns on a loaded machine, against a goal of 60.

## `ordinary`

It first differed from `peak` only by a default of 300 trades/s. The scenario contract gives `--rate` one default, 40,000, and other
programs can rely only on that. It now differs by having no bursts.

## `market` and `gridlock`

In `peak`, one party submits and everybody is funded. `--matched` only repeats each received trade, so its
second submission never comes first, and never late. `market` needs both parties to know a trade in advance,
and the issuers to know each failure, on machines that share only the seed.

### Deriving a trade twice

| option | result |
|---|---|
| Each member generates the market and keeps its part | Not built. At 128 ns a trade, 1,000,000 trades/s take 13% of a core on each of 950 machines |
| A range of each batch's ordinals for each ordered pair, merged by time | Chosen. A member derives only its own trades, and finds its 2(M - 1) ranges once a batch |

CPU time on a loaded machine, with 60,000 instruments:

| rate, members | the dealer, a submission | member 1 | member 300 | the issuers, a batch |
|---|--:|--:|--:|--:|
| 40,000, 320 | 310 ns | 272 ns | | 13 ms |
| 1,000,000, 320 | 592 ns | 402 ns | 346 ns | 248 ms |
| 1,000,000, 950 | 697 ns | 365 ns | 229 ns | 266 ms |

At 1,000,000/s that is a fifth of a core for the dealer. The cost probably grows with the heap of lagging submissions; that was not profiled.
An ordinal's remainder decides whether a trade is short or held. So each machine knows the exact number of trades that must stay pending, and when the run is over.

### Shortages from balances

The caps of `delivery-fails` cannot be written as a scenario, and nothing cures them by a deposit.

| option | result |
|---|---|
| 5% of the holdings open at zero | Not built. The most popular instrument has 8.6% of the trades, so the failing share would depend on the seed, and purchases would erode it |
| A deposit for each trade, after a random delay | Not built. The trades of a position share its balance, so a new trade's deposit would cure an old one, and no trade would stay uncured |
| Positions that a member never buys, each with one delay | Chosen. Exactly 5% of the trades lack securities, and exactly 1% stay pending |

The cost is that a failed delivery never causes another: the buyer sells only from ample holdings. Only the late buyers' cash couples the failures.
In `gridlock` a short delivery gets a random share in time, so that its position is partly payable. Its other securities are ample, not tight.
The trades of `--backlog-trades` are never cured, because otherwise half of them would leave within two minutes.

One run of six batches at 40,000/s under rules 5, with five replicas on 26 cores that other work kept busy, so the latencies mean little:

| workload | settled during the load, by value and count | in the end | backlog |
|---|---|---|---|
| `market` | 92.04%, 92.36% | 98.84%, 98.95% | 42,000 after batch 1, and 183,000 after batch 6 |
| `gridlock` | 39.49%, 45.89%, with closes up to 41 s late | 100% | up to 505,000 |

**A wrong result.** The drain's ample cash was first sent by the clock, 3 s after the load. In the first `gridlock` run the closes were up to 29 s late, so the
load's last batches saw it and settled 99.8% of their trades, and the run reported 75.57% of the value. A slower ledger would have reported a better share. The drain's deposits now wait for
the load's batches. A late close still gains the ordinary deposits and matches that arrive meanwhile, so compare shares between runs that keep the schedule, or with `replay`.

### The driver's own delay

Ticks of 2 ms on tokio's timer, which rounds up to a millisecond, added about 2 ms. One thread now wakes all members of a process, at multiples of 0.5 ms.
HTTP/1.1 needs a connection for each unanswered request, and a node takes 512, which 2,000 requests a second would use up in a stall of 250 ms. Spacing requests by 1/48 of the
oldest one's age keeps the load open for minutes, and adds about 1% to a slow answer.

One run at 40,000/s, with each of two members alone on a core of a busy host, from the `trace` log of `member::load`:

| member | requests | delay from the scheduled time: p50, mean, p99 | CPU for the whole run of 20 s, with its node and that log |
|---|--:|---|--:|
| member 100, direct | 137/s | 0.5, 1.3, 14 ms | 1.4 s |
| the dealer, HTTP, with answers after 53 ms | 992/s | 0.9, 2.1, 24 ms | 11.7 s |

The tail was not attributed: each core also ran the member's node. Faster answers will double the dealer's requests, so it needs two cores.
