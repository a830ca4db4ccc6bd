# Resolving gridlock

## Problem

When most members are short of cash, dropping one member's purchase makes its seller short, and the drops cascade. In a study with 400,000 trades
and cash of 0.1% of purchases, rules 5 settled 41 to 49% of the value where the linear bound was 83 to 86%. A prototype came within 2 points of
that bound, but took 0.3 to 0.8 s, had one age, assumed sums below 2^54, and settled nothing without cash.

`kairn_netting::gridlock` solves cash as a minimum-cost flow on pairs of members, and rounds it to whole trades. Its module comment has the steps.
`close/selection/gridlock.rs` decides when to call it.

## Decisions

| Question | Choice | Why |
|---|---|---|
| A crate for the flow | Our own network simplex, 250 lines | `rs-graph` is GPL. `mcmf` wraps C++. `ebi_optimisation` is written for floats. `fnx-algorithms` is in integers, but its function takes no operation budget. And the pivot order picks among equal optima, so a library's update would change what stored logs replay to. None was benchmarked. |
| Overflow | 64-bit slacks. If the sizes sum to over 2^61, the largest trades keep their state | 128-bit items would be larger in every pass, for a case that no market has. One huge trade does not disable the search. |
| The budget ends | The caller's selection stays, unless the search's is covered and better | The search passes through uncovered selections. Its last quarter is kept for removing shortfalls. A separate check on the caller's figures decides, so a fault of the heuristic cannot uncover a debit. |
| Weights | Rounded to 3 bits in the search | A pair has one arc per weight. |
| Warm start | None | The result must not depend on a cache, and the first flow is at most a quarter of the time. |
| Threads | Only for indexing | Each pivot and each round depends on the last. The second thread's gain was within the noise: 628 to 695 ms for four batches, against 590 to 738. |

## Results

All times are from a shared host with a load of 100 to 400 on 32 cores, where one run varies by 30%. The solver's are CPU times on one thread.
The study's generator was tuned on seeds 1 to 5, and `gridlock` on seed 1.

**The study's cases,** on its seeds 101 to 103, with no trade selected at first. The bounds and the columns for rules 5 and the prototype are the study's own.
*Aged* gives 30% of the trades a weight of 5 to 16, against 4, and is still the share of unweighted value.

| Trades / members | Securities | Cash | Bound | Rules 5 | Prototype | Solver | Aged | Mean ms | Aged ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 400k / 320 | ample | 0.1% | 85.52 | 49.01 | 85.20 | 85.12 | 84.02 | 124 | 164 |
| | | 0.5% | 86.03 | 72.92 | 85.82 | 85.72 | 84.34 | 122 | 158 |
| | | 2% | 87.37 | 85.71 | 87.15 | 87.10 | 86.32 | 108 | 135 |
| | tight | 0.1% | 85.15 | 42.01 | 84.28 | 84.23 | 82.89 | 228 | 280 |
| | | 0.5% | 85.69 | 60.65 | 84.88 | 84.88 | 83.55 | 204 | 242 |
| | | 2% | 87.15 | 82.30 | 86.66 | 86.55 | 85.45 | 157 | 184 |
| | short | 0.1% | 83.41 | 41.32 | 82.40 | 82.31 | 81.09 | 235 | 301 |
| | | 0.5% | 83.94 | 59.06 | 82.84 | 82.98 | 81.76 | 201 | 278 |
| | | 2% | 85.48 | 79.55 | 84.81 | 84.74 | 83.53 | 163 | 208 |
| 400k / 1,000 | ample | 0.5% | 77.40 | 43.57 | 76.93 | 76.69 | | 234 | |
| | tight | | 76.88 | 35.68 | 75.05 | 75.26 | 73.66 | 457 | 654 |
| | short | | 75.36 | 35.18 | 73.43 | 73.65 | 71.99 | 467 | 682 |
| 4M / 320 | ample | | 84.39 | 82.89 | 84.33 | 84.34 | | 1,133 | |
| | short | | 82.74 | 80.44 | 82.00 | 82.10 | | 2,077 | |
| 4M / 1,000 | ample | | 83.31 | 81.04 | 83.23 | 83.21 | | 1,728 | |
| | short | | 81.51 | 46.51 | 80.61 | 80.70 | | 3,166 | |

These are means. Single bounds were computed only for the study's worst rows. With 320 members, short securities and 0.5%, the worst gap is 1.12, or 3.24 aged.
With 1,000 members, seed 102 was first 2.2 below, and the windows were then widened, so those rows are no longer independent of the tuning. On the unused seeds
201 and 202, the gaps are 1.05 to 1.35, or 2.67 to 3.28 aged.

**The workload `gridlock`,** with `evaluate batches --workload gridlock --seed 201`. The gap is to the bound on the trades that the close gave to the solver, which
leaves out the locked ones, and the waiting ones that it did not load.

| Batch | 1 | 3 | 7 | 9 | 15 | 21 |
|---|--:|--:|--:|--:|--:|--:|
| Waiting afterwards, thousands | 63 | 165 | 121 | 201 | 239 | 276 |
| Gap, points | 0.35 | 0.58 | 0.84 | 0.90 | 1.36 | 1.83 |
| Solver, ms | 120 | 173 | 176 | 192 | 204 | 202 |
| Cumulative value settled, % | 80.9 | 84.0 | 94.6 | 93.4 | 95.2 | 96.1 |
| The same under rules 5 | 78.7 | 59.1 | 76.8 | 73.3 | | |

The whole close took 319 to 633 ms of wall time on two reserved cores (seed 102, 12 batches, a median of 503), against a target of 500. The step that calls the solver
had 182 to 353 of that, with gathering its input and the completion after it, and the removal before it had 89 to 193. Both are mostly serial. On loaded cores, the close took
0.6 to 1.7 s with 1,000 members, and 4.5 to 9.2 s with 4 million trades.

**Small problems.** Of 1,000 with up to 11 trades, 970 results equal the exact optimum, and the mean is 98.6% of it.

**No cash at all.** All nine batches of 320 members on seeds 101 to 103 settled 76 to 82%, in at most 338 ms, where the prototype settles nothing. It is not
guaranteed: one member without an exact subset loses the batch. That happened in the two tuning batches of 1,000 members with tight or short securities.

## Each step's gain

The change in points when one step is left out, and the time then. The columns are tuning batches: `gridlock`'s first and seventh, and three of the study's.

| Without | First | Seventh | Short | Short, 0.1% | 1,000 members | Total ms |
|---|--:|--:|--:|--:|--:|--:|
| (nothing) | 79.06 | 71.67 | 75.67 | 85.42 | 72.65 | 1,096 to 1,135 |
| The flow | -9.6 | -12.4 | -7.9 | -8.0 | -8.2 | 3,674 |
| Rounds on smaller trades | -1.04 | -1.76 | -2.05 | -1.41 | -1.71 | 1,082 |
| Paths to members with slack | -10.3 | no result | 0 | no result | no result | 11,788 |
| Dropping the sales of those who hold the slack | 0 | -0.19 | -1.01 | no result | -0.29 | 7,662 |
| Dropping impossible trades first | -0.29 | -0.01 | -1.12 | -0.02 | -0.14 | 1,199 |
| Exchanges | 0 | 0 | -0.94 | +0.01 | -0.44 | 1,076 |
| Dropping direct payments first | -0.01 | -0.02 | -0.13 | -0.17 | 0 | 1,070 |
| Extending a window for short members | -0.04 | -0.10 | -0.05 | -0.19 | -0.04 | 1,127 |
| Selecting what fits | -0.01 | 0 | -0.01 | -0.01 | -0.01 | 1,386 |
| Windows (every round reads all smaller trades) | +0.10 | +0.19 | +0.18 | -0.04 | +0.23 | 2,081 |

So windows halve the time for about 0.15 points. Dropping direct payments was meant to save pivots, and no saving shows in these times. Exact balancing gains about 76
points with no cash, at most 0.2 with cash of 0.001%, and nothing with 0.01%.

## What failed

- **Solving a round again with all trades when its window was infeasible.** With 1,000 members that happened in every round: 911 ms. Usually only a few small members lack
  arcs, so the window now takes just their smaller trades.
- **Letting the flow select a purchase that had been dropped by force.** Two cuts alternated until the retries ran out: 818 ms against about 240. Such purchases are now fixed.
  Fixing the dropped sales too cost 0.15 points.
- **A higher cost for small trades,** as in the prototype. It settles 2 points more by count, but doubles the arcs, which took about 50% more time, and loses 0.2 points of value.
- **More exchanges.** Over the largest half of the trades instead of a thirty-second, they lose 0.15 points. The likely cause is that they move more cash than the prices are valid for.
- **One trade a hop for the whole shortfall.** With equal amounts, a shortfall of three trades had no path, two members passed it back and forth, and the budget ended
  without a result. Paths now carry it in parts: 84.11% against a bound of 84.15%. With two sizes a million apart, the time fell from 850 to about 100 ms. Heavy-tailed
  sizes had hidden this.
- **Subset sums of only the smallest trades.** They can share a divisor, so no subset is exact. Always spreading the pool lost two of the large batches, so only later tries do.

## Limits

- Sparse batches round badly, and the linear bound may be far above their optimum. With the study's generator, the gap is 1.2 for 40,000 trades of 320 members, or 3.1 with
  short securities. It is 6 for 40,000 trades of 2,000 members, and 13 for 4,000 trades of 320. The prototype's are 1.2, 2.5, 49 and 45. [close.md](close.md#settled-shares) has bounds on whole trades.
- A search that finds nothing may use its whole budget, which is about 2 s for 400,000 trades (extrapolated from 1.2 s at a lower limit).
- It does little where only securities are short. For "dealer authorises nothing, tight" on seed 102 it settles 66.16%, against 66.20% under rules 5.
