# The backlog of rolled trades

Rules 4 carries the backlog by reference. [retry-slices.md](retry-slices.md) has the design of rules 1 to 3.

## Problem

Each batch netted and listed up to a million waiting trades again, and took a larger backlog in slices by instrument. A swap of 1.1 million trades never
settled, because its cash offset across slices. A two-trade swap waited behind another member's 10 million unpayable trades. An unchanged backlog wrote
18 GiB a day to its passive counterparty.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Waiting trades stay outside the batches until a change of cover selects them | A funding policy authorises what its call shows, so it would never authorise them. Rolled trades would not rejoin together in `positions.csv`. |
| Carry the nets, but run exclusion only on the tried trades | Exclusion would no longer follow from the frozen positions, so nobody could check it. |
| Try all of a member's trades when anything of that member changes | An active member changes in every batch. |
| Carry the nets per pair and instrument, and queue each trade by the position that lacks cover | Chosen. |

Exclusion runs on the new trades and the carried legs, and reads a leg only if its position can go short. A queue gives the oldest trades that its cover and
credits could pay for, and 32 probes. A constant number of probes follows a cycle exactly as far as the cycle pays for itself. A multiple of the budget would also
follow cycles that lose money, in every batch. A last step settles any trade that fits alone, which gives the auditor a rule to check.

The first version broke `kairn verify`: with no trade listed, a daily statement could omit pending trades unnoticed. Statements now have their count and
checksum. Neither that checksum nor the one in a call is cryptographic.

## Results

`cargo run --release -p kairn-ledger --example ledger_cost -- ...`, built without LTO, on one thread of a 32-core machine with a load of 40 to 90. Every member's
books verify every event. Each row is one run. Counts and bytes are exact; times are inflated by the load.

`--flood-trades N --batches 5 --idle-batches 4`: purchases without cash, from all 320 members. Bytes are all calls, statements and the `Settle` entry, from the third batch.

| backlog | trades tried | kB beside 400,000 new trades | kB idle | `CloseFunding` beside new trades | idle |
|--:|--:|--:|--:|--:|--:|
| 0 | 0 | 6,433 to 6,457 | 230 | 3 ms | 0.5 ms |
| 100,000 | 0 | 6,446 to 6,470 | 243 | 95 to 121 ms | 2 to 8 ms |
| 1,000,000 | 0 | 6,446 to 6,470 | 243 | 68 to 120 ms | 2 to 3 ms |
| 10,000,000 | 0 | 6,447 to 6,471 | 244 | 62 to 89 ms | 2 to 3 ms |

Every new trade settled in its own batch. The batch in which all 10 million first rolled took 23 s to close and 13 s to queue them, and reading that snapshot took 13 s.

`--workload dealer-default --batches 64 --outage-batches 60 --rules R`, and `--workload delivery-fails --batches 8 --seed S --rules R`:

| | rules 3 | rules 4 |
|---|--:|--:|
| backlog three batches after the dealer's return | 5,101,655 | 0, after the first |
| that first batch: `Freeze` to `Settle`; all 320 books together | | 3.7 s; 4.7 s |
| trades tried in a late batch of the default | 72,000 to 100,000 | 5,600 to 9,000 |
| `CloseFunding` in such a batch | 99 to 145 ms | 401 to 517 ms |
| trades settled up to the return | 17,203,224 | 17,198,663 |
| their value, in 10^9 | 71,494 | 71,418 |
| delivery fails, trades settled, seeds 1 and 2 | 3,196,255; 3,196,157 | 3,196,254; 3,196,158 |

## What it costs

- A close with a shortage and a backlog took two to four times as long as under rules 3, before [it was profiled](#a-shorter-close). The tried trades are known only at the close, so the indexes of exclusion
  cannot be built while members answer, and each new debit is looked up among the carried legs.
- The long default settled 0.1% less value before the return. The workload's caps follow the call, which now holds the dealer's whole backlog, so the two runs
  do not have equal cover. That cause was not isolated.
- We guessed that counting a buyer's purchases against its sales would recognise a flood. With `--flood-has-sales` it did not: the purchases waited for the sellers'
  instruments, whose every change probed them, 430,000 trades a batch. The test now compares values: a million such trades are all tried once more, and then none. A flood whose sales are worth over half its purchases is still probed
  like that while its counterparties trade.
- On a network of 1-core replicas, a batch during a default is final after 0.86 to 1.63 s, against 0.42 to 1.04 s in 0.4.0. In return, the backlog of 20 batches settles in one or two.
  [The measurements](measurements-0.5.md#e-a-default) have those runs.
- The disk space was measured with `kairn bench --replicas 1 --rate 10 --batches 500 --batch-interval-ms 500`, with and without `--workload unpayable-flood`. From batch 330 to 480,
  history grew by 44.65 MB against 43.59 MB. The members' checkpoints on the replica also grew, from 480 to 512 MB. Each replaces the last, so that is not counted as daily growth.

## A shorter close

**The delay is in the replicas.** In one run of each benchmark on a busy host, we compared each replica's logged `finality_ms` with the slowest member's:

| | `CloseFunding`, ms | scheduled close to the last replica's `Settle` | from there to the slowest member |
|---|--:|--:|--:|
| 14 later batches of a default, before the changes below | 129 to 688 | 302 to 945 | 27 to 121 |
| the batch of the dealer's return, with 1.8 million trades | 824 to 903 | 996 | 664 |
| 5 batches beside 10 million waiting trades, after the changes | 20 to 117 | 167 to 326 | 52 to 153 |
| the batch before those, whose call lists the last 1.6 million | 150 to 244 | 663 | 123 |

The middle column includes the members' answers to the call, which were not timed apart. The books of all 320 members together need about 50 ms for a call during a default, and 35 ms beside
the waiting trades. During a default, a replica's settlement thread used about 160 ms of processor time for a close, and intake used another 110 ms of the same core meanwhile.

The table has milliseconds of `perf` samples a batch in `ledger_cost`, without page faults, which a replica mostly takes in advance. Each cell is the range of three alternating runs at a load of about 80.
The default is batches 11 to 30 of `--workload dealer-default --batches 30`, and the flood is batches 8 to 12 of `--workload unpayable-flood --batches 12`.

| step, and its change | default, before | after | flood, before | after |
|---|--:|--:|--:|--:|
| Waiting trades in exclusion: keep each instrument's worst case in a small table, and look up new debits in blocks | 22 to 30 | 12 to 15 | 19 to 27 | 10 |
| Legs: build them only for members that are not short, and whose sales may exceed their cover | 7 to 10 | 0 | 6 to 7 | 0 |
| The report's count of legs: search the smaller party's table, in blocks | 24 to 26 | 9 to 11 | 1 to 2 | 1 to 2 |
| Retry: no budgets for a member that authorised nothing | 7 to 8 | 4 to 5 | 0 | 0 |
| **`CloseFunding` and its preparation** | **125 to 157** | **94 to 117** | **62 to 77** | **46 to 49** |
| The work after `Settle`, which prefetches the legs that it updates | 99 to 116 | 80 to 102 | 19 to 23 | 16 to 19 |

No result changed. The digests of the events are equal in these runs, and the old and new crates gave equal resolutions and counts for 210,000 small random batches.

- The flood's remaining cost includes about 20 ms of transfers and statements, which every batch has. In a default, no remaining step takes over a fifth of the close. Each is a pass over the new trades,
  so a much shorter close needs indexes that are built while the batch collects.
- The legs now depend on the cover, so they are never prepared while members answer. These workloads have ample securities. Where most members' securities are tight, the legs cost what they did.
- The new table takes memory. The peak size of the flood's run, with all members' books, went from 5,047 to 5,109 MiB.
- The trades of a member that stays out now leave one by one, not by leg, which takes back a few milliseconds of the legs' gain.
