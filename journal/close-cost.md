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
| Grouping the settled trades of a very large batch in up to four passes, and prefetching each page of dated trades | Not measured alone. The two steps had taken 1.4 and 1.1 s of processor time in the opening. |
| Keeping a member's outcomes by table, at 8 bytes instead of 24 | The one list's page faults had been 0.4 s of the dealer's 0.8 s for the outage's statement. The dealer was then 0.65 to 0.75 s behind the replica, and before 1.1 to 2 s, but those runs had shorter batches. |
| **A weight of at least 16 in the flow for a waiting trade that is payable** | The longest wait in 80 batches of `gridlock` fell from 4 to 3, at 98.307% of the value against 98.309. |

## What failed

- **Prefetching covers and balances, and loading waiting purchases in order of instrument,** gained 2 ms of 74 in `gridlock`'s loading and 1.7 ms in the statements. The time moved to the prefetch itself, which first finds the member's array.
- **Lower limits on speculative loads** (256 or 512 a member instead of 1,024, and a quarter or half as many for each new trade) loaded 1% fewer trades. The members' capacities bind, and not that limit.
- **Choosing the sample's flow if the shortage is widespread** never applied to the outage: few members are short before the first drop, and the rest follow in the cascade. The size of the deficits decides instead.
- **Saving memory in one step** moved the page faults to the next. Only the peak of the heap counts.
- **Computing the whole close during funding** was not built, again. On `market` a deposit arrives every 100 ms, so a guess would hold in fewer than half of the batches, and no 99th percentile would move.
- **Simulated annealing for sparse gridlocks.** A prototype toggled single trades, with a penalty for each short position that grew while it stayed short, and a price for each member's unused cash. On three batches of 4,000 trades, of which the
  close settles 20 to 25%, it ended at 26 to 35% after 2,000 passes and about 0.2 s. But in each of 108 runs, 22 to 82 positions were still short. After similar runs, dropping trades greedily until none was short left about 1% or less. It was not built.
  Giving its selection to the flow's later rounds was not tried.

## Results

No seed here was used for tuning. *Rules 5* is the close of release 0.6.0, in the same program (`--rules 5`), for 12 batches. The close is `close_us`, in ms.

**On a quiet 32-core machine,** side by side on 2 cores each, once each: `kairn replay --workload NAME --batches 360 --batches-only --seed N`.

| Workload, seed | Median | p90 | p99 | Maximum | Over the target | Batch 6; 360 | Waiting at the end | Nothing changed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `market`, 852 | 50 | 57 | 67 | 71 | 0 | 47; 53 | 1.8 million | 1.8 |
| `market`, 855 | 49 | 58 | 67 | 69 | 0 | 48; 53 | 1.8 million | 1.7 |
| `market` with 10 million waiting, 853 | 49 | 56 | 67 | 93 | 0 | 40; 42 | 11.8 million | 1.3 |
| `market`, 852, rules 5 | 1,308 | | | 1,928 | 12 of 12 | | | 14.6 |
| `gridlock`, 851 | 338 | 401 | 470 | 536 | 2 | 166; 387 | 1.2 million | 0.2 |
| `gridlock`, 854 | 338 | 398 | 467 | 580 | 2 | 182; 354 | 1.2 million | 0.3 |
| `gridlock`, 851, rules 5 | 3,265 | | | 3,775 | 11 of 12 | | | 0.4 |

Much of the difference from the earlier figures is the machine. The build before these changes did not run there. **On the shared host** it ran side by side with this one, for 70 batches with priority:

| Workload, seed | Before: median; over the target | After | Rules 5 | Value settled in 12 batches, against rules 5 |
|---|--:|--:|--:|--:|
| `market`, 821 | 72; 2 | 65; 0 | 1,313 | +0.03% |
| `market`, 831 | 77; 19 | 63; 7 | 1,333 | +0.03% |
| `gridlock`, 822 | 291; 0 | 239; 0 | 3,544 | +16.9% |
| `gridlock`, 832 | 327; 0 | 284; 0 | 3,766 | +9.3% |

At normal priority beside compilers, 360 batches had medians of 96 and 95 ms on `market`, and 507 on `gridlock`. On that host the marks often showed a parallel step's wall time equal to its processor time, so the two threads had one core.

**Live for 360 batches,** once: `market` at 40,000 trades/s on five 2-core virtual machines, with four gateways and the members in seven processes. The members' checks and the digests passed; the audit did not run. C is missed there.
The replicas' median closes were 108, 123, 148, 181 and 268 ms, and they lost 6 to 27% of their time to other tenants, the last leader most. Finality p99 was 1,233 ms over the run: 574 in batch 6, and 538 in batch 360, with 1.8 million waiting.
The longest gap in acknowledgements was 265 ms, and the leader changed once.

**The settled share** of `market`, seed 11, is the same to the unit in `replay`. No row of the table in `docs/settlement.md` fell. On the new seeds 871 to 873, "dealer authorises nothing, tight" is 0.02 points below rules 5, and the other rows equal or exceed it.
The longest wait of a payable trade in 360 batches of `gridlock` is 3 on seed 501, where it was 5, and 4 on seed 881.

**The end of an outage,** live on the shared host, with priority: `kairn bench --workload dealer-default --outage-batches 24 --batches 27 --rate 250000 --batch-interval-ms 4000 --replicas 1 --replica-cores 4`. As after 60 batches
at 40,000 trades/s, 7.2 million trades wait. The dealer then funds all of them, so this close needs no flow. The baseline did not run beside it.

| Seed | Final at the replica, ms | Members' p50 | p99 | The last member | p99 of the outage's batches |
|--:|--:|--:|--:|--:|--:|
| 843 | 1,294 | 1,335 | 1,434 | 2,043 | 314 to 582 |
| 844 | 1,224 | 1,357 | 1,477 | 1,876 | 384 to 589 |

**The opening** of 25 million trades took 3.9 s in `replay` on 8 cores, from `Freeze` until `Settle` was applied, against 4.5 s before (seed 891, one pair). That has no members, and no memory touched ahead. It was not run live.

**Catching up.** Three 2-core replicas took `market` with up to 2 million trades waiting (seed 902). A follower was killed four times, for 1.8 to 2.9 s, and served 3.6, 2.5, 3.2 and 1.6 s after its restart. It repeats each close, and adopts none.
With 10 million waiting it was not measured, and restoring that backlog alone takes 3 to 7 s.

**Faults.** `kairn bench --workload market --faults all --gateways 2 --rate 4000 --batches 18` passed with the audit on 6 shared cores. Repairs were slow there, so 9 of its 16 faults came after the load.

## What stands in the way

- **A live close on small machines.** On 2-core virtual machines, where it shares the cores with 80,000 submissions a second, the median close takes two to five times as long as in `replay`. A close still needs about 110 ms of processor time: 36 for the
  securities, 26 for the statements, 16 for the transfers and 15 for cash. That is 2.6 times the estimate of [close.md](close.md#the-limit), which omits the statements. Most of it is cache misses, and no function has over 6 ms.
  The statements have a transfer and a balance for each of about 400,000 positions. A checksum instead of the balances would save about 7 ms, and change every reader of a statement.
- **The dealer's statement after an outage** names 7.5 million trades. The member receives it whole, and then reads each row in three passes on one thread, so it ends 0.65 to 0.75 s after the replica.
- **The load driver cannot show the batch after an outage.** Its funding decision waits for its own record of the dealer's trades, which took about 10 s for that statement. The dealer therefore missed the next call in both runs above, and that batch waited for the timeout.
- **`gridlock`'s close doubles over 360 batches,** as it loads 350,000 waiting trades, and its flow is serial: 0.11 to 0.17 s. The slowest 1% are near 500 ms.
- **Sparse gridlocks.** Whole trades cannot come within 2 points of the linear bound with 4,000 trades, where the close is up to 17 points below the bound on whole trades. With 40,000 it is within 0.4 of that bound.
- **The opening's `Freeze`** converts, nets and sorts all due trades, at 8.8 s of processor time for 25 million, of which 2.5 s are page faults. Netting them as they arrive would leave only the sort, at a table of positions for each date.
