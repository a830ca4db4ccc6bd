# Readmission

## Problem

Member exclusion alone settles 0 to 26% of a batch in which anyone is short. Choosing the best set of trades is NP-hard,
and the choice must be deterministic, use integers, favour older trades, and take tens of milliseconds.

## Options

All start from the whole batch and drop debits of short positions, since adding trades one at a time cannot resolve
gridlock. Both algorithms first drop debits that exceed cover plus all receipts, and share the same add-back.

- **Least value** (`Readmission::LeastValue`, kept as the baseline) drops a position's smallest debits first.
- **Least damage** (the default) drops the debit with the lowest cost per unit of deficit removed. The cost is the
  trade's amount, plus the cash deficit that the drop gives the seller, plus four times the value of the securities
  deficit that it gives the buyer, plus a sixteenth of the mean amount. It is less half of any cash deficit of the buyer
  that a drop for securities relieves. Within one position a drop can only raise the other scores, so a lazy priority queue works.

Percent of value / of trades, as means of seeds 101 to 103. Only seed 1 was used for tuning. The commands and the cases
are in `docs/settlement.md`.

| Case | Exclusion alone | Gross, with retries | Least value | Least damage | Bound on value |
|---|--:|--:|--:|--:|--:|
| All funded, tight | 100 / 100 | 93.66 / 99.60 | 100 / 100 | 100 / 100 | 100 |
| 0.1% fails | 8.69 / 8.69 | 99.77 / 99.91 | 99.96 / 99.95 | 99.96 / 99.95 | 99.98 |
| 2% fails | 0 / 0 | 98.36 / 99.06 | 98.78 / 98.90 | 98.78 / 99.07 | 99.38 |
| 2% fails, tight | 0 / 0 | 90.06 / 98.39 | 98.08 / 96.67 | 98.44 / 98.75 | 99.29 |
| Dealer out | 25.93 / 25.72 | 68.98 / 69.94 | 70.14 / 68.98 | 70.18 / 69.94 | 70.18 |
| Dealer out, tight | 0 / 0 | 57.94 / 66.84 | 65.52 / 60.55 | 66.95 / 66.69 | 68.61 |
| Dealer has no cash | 6.18 / 6.21 | 90.00 / 98.50 | 92.97 / 78.74 | 94.74 / 99.65 | 94.74 |
| Dealer has no cash, tight | 0 / 0 | 76.46 / 96.23 | 78.71 / 64.03 | 94.73 / 98.42 | 94.74 |

Least damage meets the target in all 24 batches, but twice with almost no margin: seed 102 is 0.95 below the bound with
2% fails and tight cover (1 is allowed), and 1.99 with the dealer out and tight cover (2 is allowed). Other seeds may
miss. It always beats gross settlement by value. By count it is 0.15 below it with the dealer out and tight cover.

A later check used new seeds, with the algorithm unchanged. Seeds 201 to 203 meet the target in all eight cases. For the
two cases with thin margins, value / bound:

| Seed | 2% fails, tight | Dealer out, tight |
|--:|--:|--:|
| 201 | 98.73 / 99.42 | 66.55 / 68.30 |
| 202 | 98.41 / 99.32 | 67.01 / 68.62 |
| 203 | 98.53 / 99.23 | 66.86 / 68.34 |
| 204 | 98.77 / 99.34 | 65.67 / 67.35 |
| 205 | 98.59 / 99.36 | 65.80 / 67.61 |
| 206 | 98.35 / 99.25 | 66.33 / 67.80 |
| 207 | 98.36 / 99.19 | 66.34 / 68.31 |
| 208 | 98.81 / 99.40 | 65.54 / 67.10 |

None misses, but seed 207 is 1.97 below the bound. Of 70 small batches of seeds 201 to 210, 63 are within one point of the
exact optimum, and the worst is 6.01 below it.

Small batches: 300 trades, 12 members, 30 instruments; percent of value, as means of seeds 101 to 110.

| Case | Gross | Least value | Least damage | Exact optimum | Bound | Largest gap to the optimum |
|---|--:|--:|--:|--:|--:|--:|
| 0.1% fails | 87.96 | 99.89 | 99.89 | 99.89 | 99.92 | 0.03 |
| 2% fails | 85.13 | 97.25 | 97.37 | 97.42 | 98.57 | 0.33 |
| 2% fails, tight | 58.65 | 91.93 | 96.38 | 96.46 | 98.24 | 0.32 |
| Dealer out | 53.85 | 66.23 | 66.99 | 68.01 | 68.18 | 9.71 |
| Dealer out, tight | 36.09 | 53.19 | 57.32 | 57.79 | 65.32 | 1.72 |
| Dealer has no cash | 68.70 | 83.41 | 88.35 | 88.60 | 88.79 | 1.59 |
| Dealer has no cash, tight | 44.50 | 74.03 | 78.24 | 84.07 | 87.00 | 15.93 |

In the two cases with the thin margins, most of the small batches' distance to the bound is the bound's own: the optimum
is 1.8 and 7.5 points below it. Six of the 70 batches are more than 5 points below the optimum; why was not established.
The optimum may also drop trades between survivors, which readmission may not.

## What each part gains

Seed 1 with tight cover, value / count. The weights are of cash damage, securities damage, the mean amount, and the
buyer's relief.

| Weights | 2% fails | Dealer out | Dealer has no cash |
|---|--:|--:|--:|
| 0, 0, 1/4, 0: best fit, no damage | 97.82 / 98.46 | 65.38 / 66.45 | 86.13 / 97.98 |
| 1, 2, 1/4, 0 | 98.34 / 98.75 | 66.51 / 66.90 | 93.40 / 98.36 |
| 1, 2, 0, 0: no cost per trade | 98.33 / 98.23 | 66.50 / 65.69 | 93.48 / 94.91 |
| 1, 2, 1/16, 0 | 98.35 / 98.73 | 66.53 / 66.79 | 93.45 / 97.97 |
| 1, 2, 1, 0 | 98.34 / 98.79 | 66.51 / 67.09 | 93.10 / 98.76 |
| 1, 4, 1/4, 0 | 98.34 / 98.77 | 66.55 / 66.93 | 93.44 / 98.23 |
| 1, 2, 1/4, 1/2 | 98.37 / 98.74 | 66.70 / 66.84 | 93.40 / 98.36 |
| 1, 4, 1/16, 1/2, with sampling: chosen | 98.37 / 98.72 | 66.73 / 66.69 | 93.46 / 97.87 |

**Sampling.** The first version ranked all of a member's purchases each time that it went short of cash. It now stops at
64 harmless candidates that cover the deficit four times. With 2% fails and tight cover, trade visits fell from 446,142
to 178,622, and the time from 71 to 16 ms. The weights changed in the same step.

**Add-back** is a depth-first search for the dropped receipts that fund a dropped trade, with limits of 8, 128 and 16,384
visits in turn. It is there for cycles and chains, and its gain on the generated batches was not measured apart.

**Work is bounded by counts.** Past 2^20 visits plus eight per trade, positions drop their debits unranked, which is
linear and always completes. A position's list is read only when it is short, though the list may hold trades of a member
that stays out, which are skipped and counted. Readmission is sequential, and takes 1 to 42 ms at 400,000 trades.

## Members without cover

On 1,000 machines, readmission took 21 s on 10 million trades of the mixed workload. We blamed its low balances, but with those alone it took 0.2 to 0.4 s.
What reproduces the time is a member that has some standing cap and does not answer its call. It counts as authorised, and has almost no cover. Each sale that it
drops leaves it short of cash, and each purchase short of securities. No drop is harmless, so every sample reads all its purchases, until the batch's visit limit is spent.
That the 1,000 machines had the same cause is inferred from the similar times and exclusions (505 members against 559).

```sh
cargo run --release -p kairn-ledger --example ledger_cost -- --workload mixed --members 957 --rate 1000000 --batches 1 --standing-cash-cap 1 --seed 0
```

About an eighth of the members have no cover, and with seed 3 the dealer is one of them. Times are seconds of `perf` samples on one thread, without page faults, in three
alternating runs on 32 cores with a load of about 80.

| | Seed 0, before | after | Seed 3, before | after |
|---|--:|--:|--:|--:|
| Trade visits, millions | 98.4 | 23.8 | 136.0 | 71.2 |
| Readmission | 15.7, 11.5, 13.7 | 1.1, 1.6, 1.4 | 18.7, 21.4, 25.3 | 3.5, 3.7, 3.9 |
| All of `CloseFunding` | 17.8, 13.0, 15.6 | 2.4, 3.3, 3.0 | 20.5, 24.7, 27.8 | 5.5, 5.8, 6.3 |
| Settled value, in 10^9 | 33,924 | 33,974 | 20,687 | 20,308 |

On a quiet host, at half that rate and with seed 0, the whole close took 1.72, 1.77 and 1.85 s, alternately with 6.08, 5.81 and 5.32 s for `b33a73f`.

Two changes did that:

- **A limit per position, from rules 4.** After 2^20 visits, a position that has sampled its debits four times over drops them unranked, and so regardless of age if it is cash. The other positions
  are still ranked. The searches of add-back stop at 2^20 visits. With prefetching in the samples, and an add-back that works on copies of the trades, single runs took 1.9 and 12.2 s.
- **Sorted runs in place of the binary heap**, which changes no result. Each pop from a heap of the dealer's purchases missed the cache many times, and the next trade
  could not be prefetched. That took the same runs to 1.4 and 3.8 s.

| Passes | Seed 0: visits, millions | value | Seed 3: visits | value | Dealer out, tight, 10 million trades: percent of value |
|--:|--:|--:|--:|--:|--:|
| 1 | 16.4 | 34,080 | 50.6 | 20,289 | 67.21 |
| 2 | 19.1 | 33,960 | 59.2 | 20,417 | 67.44 |
| 4: chosen | 23.8 | 33,974 | 71.2 | 20,308 | 67.46 |
| 8 | 31.9 | 33,964 | 103.4 | 20,929 | |
| No limit | 98.4 | 33,924 | 136.0 | 20,687 | 67.46 |

Four is the lowest limit tried that costs nothing when members have tight cover. It costs 1.8% of the value when the dealer has none. All eight cases of `evaluate -- share` print
the same shares as under rules 3, with seeds 1, 101 to 103 and 201 to 203. Readmission is still sequential.

## What failed

- **Strict priority by age could unwind everything.** A test has two members with 40,000 offsetting payments and one older
  unfundable payment of 1. Keeping the old one dropped the new ones in turn, and 39,985 rolled: the search could not find
  them all within its limit. Now all dropped trades are included once more, and removal runs on them alone, regardless of
  age. It displaces nothing, so priority holds, and exactly one trade rolls.
- **Small samples that accept damage**, for a position that has read its debits once, gained 1% of value on the first seed tried and lost 0.1 to 0.4% on three others.
- **Exchanges** (`experiments/readmission-exchange.patch`). The guess was that greedy removal leaves a few large trades
  out which could displace smaller ones. Forcing each in, repairing, and keeping the result if it gained changed no value
  share of seed 1 by 0.01, and gained at most 0.09 points on the means of 40 small batches, for 24 to 257% more trade
  visits. It is not in the product.
