# One model of the rules

## Problem

The checker had a model of rules 5 of its own: 1,000 lines that replayed each member's stream. The auditor recomputes the same things, and already had rules 6.
A second model of rules 6 would have repeated eligibility, instruction records, versioned caps and the close's checks, and every later feature would have needed it too.

## Options

| Option | Why not, or why |
|---|---|
| Port the checker's model | About 1,000 new lines, and a third implementation that shares its author's reading of the design with the second. |
| Let the auditor report its state to the checker, through a hook | The checks of reads need each account after each entry. The auditor is one pass over all streams, so `load merge` would have had to audit a whole run to rebuild one lost member's summary. |
| **Read what each stream states, and audit the same bytes** | A stream states every effect: a receipt has the revoked amount, and a statement has the draws, the transfers and the fate of each listed trade. So the checker needs no rule, stays parallel by member, and the auditor is unchanged. |

The checker keeps what the history cannot show: what clients sent and were told, and when. It also keeps the reason that a rejected withdrawal gives, and the bound on the rounds of exclusion, which the auditor does not check.

What this costs: the auditor stops at its first violation, and reports it as `Audit`, not under a guarantee's name. `load verify` now runs an audit, on top of that of `load merge`.

## The promises of rules 6

| Promise | The auditor checks | The checker checks |
|---|---|---|
| Commands apply in the order of their stream | each sequence is its stream's next | a member's trades with one counterparty are numbered in the order in which it submitted them |
| Each row has a final result | the result | the answer equals it, and a rejected row is never accepted |
| A match that is acknowledged before `Freeze` joins that batch | a match before `Freeze` in the log joins it | a match that the log has after a `Freeze` was not acknowledged before that entry's time |
| A delayed instruction never overrides a later one | a lower version never overrides a higher one | a request has a higher version than each that was answered before it was sent |

The summaries could no longer compare the positions with the net of a statement's trades: a call omits parked trades and waiting ones, and has earlier ones that the statement may not list.
Each member's summary now keeps the net of every trade that has rolled, and sums those that the call names.

The first version of the check of versions failed 4 of 200 seeds. The fault that runs two nodes sends one key through both, and only the second attempt's start was recorded.

## What the first runs of rules 6 found

| Finding | Found by | Fix |
|---|---|---|
| Every backup whose log had a `Settle` aborted: its replay gave `Admission` no totals. | 20 of the first 100 seeds | The replay passes them, as the replica does. |
| A request with a conflicting or expired row took up to 250 ms. The node answers such a row from its books, and the replica sent the group's record with the next periodic flush. | The bound of 50 ms in `stopping_each_follower_in_turn_barely_delays_acknowledgements` | The replica flushes that member's stream at once. |
| `kairn demo` left 13 trades pending for ever. Its members authorise their net debit and a tenth of the rest, and a call's positions no longer have the waiting trades. | `demo_shows_a_default_and_its_recovery` | The workload's back office adds its own net of those trades, so the workloads fund as under rules 5. A real back office that answers calls by their positions has the same trap. The node's own policy does not: it caps by the gross purchases, with the waiting ones. |
| `simulate` and `bench --output` read neither groups of rows nor a member's own holds. | Reading | The result files take both from the recorded commands. |

No seed reached the quota for one counterparty, which is where the new outbox differs most from the old one. The fault `low-quota` now does.

After those fixes, 400 seeds passed without that fault, and 1,400 with it. All 42 planted defects are detected. One was not at first: with `stale-epoch-accepted`, the check of the stream's order
still refused a replaced node's commands, so the patch now removes both checks.
