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
