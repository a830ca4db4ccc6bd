# Exclusion on edges

## Problem

When the dealer fails, dozens of members go short, and their exclusion makes more members short. Recomputing positions
from the trades costs a whole freeze (16 ms for 400,000 trades) in each round, and a chain of members can force one round
per member. The target is 10 ms in all, also with a million retried trades in the batch.

## Design

Legs are grouped by edge, and each leg holds the array indexes of its two positions. A round excludes every short member,
and subtracts its edges from the survivors. Three rules avoid most of the work:

1. An edge is visited only if it joins a newly excluded member to a survivor. That happens at most once. An edge between
   two members excluded in the same round is never visited.
2. Its legs are skipped if the survivor's worst case is covered in every instrument.
3. They are also skipped if the survivor has just gone short of cash, since it is excluded whatever they hold.

These leave the excluded members' positions stale, so readmission starts again from the frozen positions. The rules were
built together, and their gains were not measured apart.

After 16 rounds, the closing round keeps the members whose *frozen* worst case is covered. The worst case among the
survivors would be smaller, but it would need a second update per leg, and a member could not compute it from its own
trades. Readmission recovers the difference: in the test with a chain of 500 members, each short by one unit, exclusion
settles none of 1,001 trades, and readmission 1,000.

An exclusion reports the member's lowest short asset, cash first, so that a naive recomputation gives the same rows.
The tests compare the two on 9,000 random resolutions. Worst cases are stored in 64 bits and saturate. That cannot change
who is excluded, as cover is below 2^63, but it caps the shortfall that the closing round reports.

## Measurements

`evaluate speed`, on one thread; the machine and its load are in `netting.md`. Median (maximum) of nine runs.

| Case, 400,000 trades | Excluded | Edge visits | Leg visits | ms |
|---|--:|--:|--:|--:|
| 0.1% of deliveries short | 176 | 25,588 | 0 | 1.3 (1.6) |
| 2% of deliveries short | 320 | 0 | 0 | 1.0 (1.0) |
| Dealer out | 91 | 18,545 | 0 | 0.5 (0.8) |
| Dealer out, tight cover | 320 | 319 | 55,648 | 1.9 (2.8) |
| Dealer out, 1,000,000 retried | 115 | 22,227 | 0 | 1.1 (1.2) |
| Dealer out, 1,000,000 retried, tight cover | 320 | 319 | 325,409 | 8.6 (9.5) |

**These times, and `exclusion_us`, are the rounds alone.** Building the legs and readmission's debit lists, and reading
every position's cover, come first: 27 ms, or 96 to 129 ms with the retried trades. The indexes
are not built at every freeze, because most batches never need them.

## Wrong guess

The random accesses of leg visits were expected to dominate, and a bitmap of positions at risk was planned to filter
them. It was never needed: with spare cover no leg is visited at all, and with tight cover everybody is excluded so soon
that only the dealer's edges are.
