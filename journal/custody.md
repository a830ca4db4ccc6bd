# Custody: caps, reservations and the register

## Problem

No node may hold assets, and one cap may be reached by a batch that is settling, a batch that is being funded, a
revocation and a withdrawal, in any order. Two public failures show what goes wrong: Mojaloop let a member spend
unsettled receipts in the next window, and replacing an ERC-20 allowance lets both the old and the new be spent.

## Caps and reservations

These options were compared by reasoning; only the last was built.

| option | verdict |
|---|---|
| Move funds to an escrow account at authorisation | A network account holds assets, which Kairn rules out. |
| Reserve each batch's worst case at `Freeze` | Two frozen batches lock far more than they draw, and a member cannot withdraw what no batch will use. |
| Read cover at `CloseFunding`, which waits for the previous `Settle` | At most one batch has reservations, so there is nothing to divide between batches. Chosen. |

What follows from the choice:

- A closed batch always settles. So its standing draws are subtracted at `CloseFunding`, and `Revoke` simply takes what is
  left. The reserved part of a balance is a binary search in the closed batch's nets; there is no reservation table.
- A batch authorisation may be replaced, unlike a standing cap. It is read once, at `CloseFunding`, so the ERC-20 race
  cannot occur, and a member can top up.
- "Authorised up to gross deliveries" never needs computing: no subset of trades debits more.
- Headroom behind an unclosed batch uses gross purchases. The worst case over edges looks like the right bound, but it
  holds only for member exclusion: a hold or readmission can keep an edge's purchases and drop its sales.
- A standing cap above 2^63 - 1 is rejected. Saturation would make grants and draws stop adding up for an auditor.

`every_log_order_keeps_two_batches_within_one_cap` runs all 15,120 orders of an increase, its retry, a revocation, a
withdrawal, a batch authorisation and the four control entries.

## The register

The first plan was a row per asset, as netting is laid out. But statements and settlement go member by member in asset
order, and parallel writes need disjoint owners, so the register is one map per member: an array for low asset ids while
about a sixth of it is non-zero, and a hash table for the rest. The row per asset was not built.

One run each of `ledger_cost --full-register`, 400,000 trades a batch, one thread, on a heavily shared 32-core EPYC:

| balances | `Settle` | snapshot | clone | write | read | peak memory of the benchmark |
|--:|--:|--:|--:|--:|--:|--:|
| about 1 million (the workload's own) | 6 to 7 ms | 13 MB | 0.04 ms | 43 ms | 0.24 s | not measured |
| 19 million | 7 ms | 85 MB | 0.05 ms | 179 ms | 1.1 s | 0.5 GB |
| 60 million (1,000 members) | 8 to 15 ms | 262 MB | 0.12 ms | 521 ms | 3.6 s | 1.6 GB |

A `Settle` that runs while a snapshot is still being written copies the maps of the members that it touches.

## Stored results

A group's outcome can list 4,096 exceptions of 24 bytes, and 256 outcomes are kept per signer: 25 MB per member in a flood
of duplicates. Evicting by size would turn a legitimate retry into an unknown outcome. Instead each row keeps one byte, and
the numbers of duplicates come from the trade-id index again on a repeat. The bound is 1 MiB per member.

## A leak through the Merkle proof

The first version hashed each statement as it was. A proof contains the neighbouring leaf, and a quiet member has few
possible statements, so its neighbour could guess a deposit or a trade and confirm the guess. We found this by reviewing
what each event reveals. A deterministic ledger has no randomness, but the operator's signature on `AdmitMembers` is
unpredictable and only on the network stream, so each statement now carries a salt derived from it.

Still visible: trade numbers are consecutive across the network, so a member can estimate the total volume. In a network of
very few members, `positions_digest` and `backlog_digest`, which are not salted, could confirm a guess of all other trades.

## Do the tests notice?

Nine defects were planted, one at a time, and each failed the suite.

| defect | caught by (one of the tests) |
|---|---|
| a withdrawal ignores the reservation | `every_log_order_keeps_two_batches_within_one_cap` |
| standing caps are not drawn | `later_batch_spends_receipts_only_once_they_have_settled` |
| funding closes before the previous batch is final | the same |
| no de-duplication within an entry | `trade_is_accepted_once_whichever_party_repeats_it` |
| no signature check | `forged_commands_change_nothing_and_leave_the_sequence_free` |
| the retention floor moves back | `dates_follow_the_ledger_clock_and_the_floor_never_moves_back` |
| a blocked trade is retried | `suspended_members_trades_wait_outside_the_batches` |
| a growing leg holds the retry cursor | `leg_that_outgrows_its_retries_starves_no_other_trade` |
| a snapshot loses the retry cursor | `random_entries_keep_every_promise_across_restores` |
