# The cost of a close, an opening and the end of an outage

## Problem

After [close-path.md](close-path.md), four targets were near misses: C (a median close of 79 to 83 ms, and a third over 100), E (3.2 s against 2), F (532 ms against 500) and J (5.1 s against 5).
The longest wait of a payable trade had risen from 3 batches to 5.

## Method

Temporary marks at each step gave its wall and processor time, and `perf` the functions between two marks. The builds had no LTO. The runs had priority on pinned cores of a 32-core virtual machine whose load average
was 100 to 240, so they shared its cache and memory. Tuning used seed 1. Unless a table says otherwise, a pair ran side by side.

## Where the time went

Wall / processor time in ms. `market` and `gridlock` are medians of `kairn replay` on 2 cores, in batches 6 to 16 and 16 to 30. The outage is batch 62 of `ledger_cost --workload dealer-default --outage-batches 60` on 4 cores.

| Step | `market` | `gridlock` | The end of an outage |
|---|--:|--:|--:|
| Moving the outage's trades | | | 704 / 1,625 |
| Slots, covers and exclusion | 14 / 25 | 12 / 22 | 49 / 136 |
| Loading waiting trades, and securities | 22 / 40 | 56 / 94 | 375 / 705 |
| Cash: the bulk removal; the serial removal and completion | 10 / 15; 5 / 5 | | 86 / 161; 663 / 663 |
| The flow: its input; its search; applying it and completion | | 44 / 73; 105 / 105; 47 / 47 | 475 / 594; 112 / 112; 69 / 69 |
| Transfers and statements | 29 / 47 | 48 / 53 | 609 / 1,084 |
| **The close** | 80 / 135 | 340 / 411 | 3,142 / 5,149 |

In the outage, 1.9 s of the processor time was the first touch of pages, at about 1.3 ms a megabyte. In the opening of 25 million trades it was 4.5 s of 13, and 0.6 s of that was on one thread, in the buffer of events.

## What each option gained

| Option | Gain by itself |
|---|---|
| **Building the slots during funding** (`SlotCache`). A deposit or a cap updates one slot, and a change of a shard's backlog discards that shard's. | The step fell from 22.6 to 3.0 ms of processor time on `market`. A replica had already read the balances ahead, so it gains about 9 ms. |
| **`replay` prepares as a replica does.** | None in a replica. It makes `close_us` the replica's figure: 11 ms of the row above is only this. |
| Sorting integers instead of candidates in the bulk removal, and listing them without branches | 13.9 to 10.0 ms of processor time |
| **Applying the flow's result by shard,** and there dropping the slots that completion cannot change | `gridlock`: 47 ms on one thread became 31 in parallel and 4 on one. |
| One pass over the candidates for the flow's items, and one for their lists | 54 to 41 ms of processor time |
| **A flow on a sample instead of the serial removal,** if a batch of over a million trades has deficits of 16,384 mean amounts. The solver now accepts deficits. If the sample cannot remove them, the flow gets all trades. | The outage's close fell from 2,365 to 1,204 ms, in runs one after the other. It settles 0.05% less, and the next batch that much more. |
| **Encoding each member's joined trades at once,** instead of grouping 8 bytes a side first | The opening: listing them took 3.1 and 1.25 s of processor time at `Freeze` and at the close, with the positions, and now 1.85 and 0.57. |
| Touching a large buffer of events on all threads | The opening: 0.64 s on one thread before. In the run after it, the buffer came from used memory, so the gain is not separated. |
| **Touching free memory after each batch,** while trades wait for a date (40 bytes each) or for a member that stays out (128) | Only a replica does it, so `replay` and `ledger_cost` do not show it. The allocator never returns memory, so the peak is the same. |
| **A weight of at least 16 in the flow for a waiting trade that is payable** | The longest wait in 80 batches of `gridlock` fell from 4 to 3, at 98.307% of the value against 98.309. |

## What failed

- **Prefetching covers and balances, and loading waiting purchases in order of instrument,** gained 2 ms of 74 in `gridlock`'s loading and 1.7 ms in the statements. The time moved to the prefetch itself, which first finds the member's array.
- **Lower limits on speculative loads** (256 or 512 a member instead of 1,024, and a quarter or half as many for each new trade) loaded 1% fewer trades. The members' capacities bind, and not that limit.
- **Choosing the sample's flow if the shortage is widespread** never applied to the outage: few members are short before the first drop, and the rest follow in the cascade. The size of the deficits decides instead.
- **Saving memory in one step** moved the page faults to the next. Only the peak of the heap counts.
- **Computing the whole close during funding** was not built, again. On `market` a deposit arrives every 100 ms, so a guess would hold in fewer than half of the batches, and no 99th percentile would move.
