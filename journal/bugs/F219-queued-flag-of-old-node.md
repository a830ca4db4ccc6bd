# F219: `kairn queued` gives every row of a 0.5.0 node the conflict flag

Status: fixed

A model testing mixed releases found it. The fix of F70 is incomplete. It only makes a trade wait.

**Symptom.** A node of release 0.5.0 had 18,000 queued trades, 6,000 of them submitted with `holds_conflicts=false`. `kairn queued` of 0.6.0 wrote `holds_conflicts` = true for all of them; after the node's upgrade it listed the right flags.
A member that upgrades by a failover gives that file to `kairn submit`, where the column overrides the node's `holds_conflicts = false`. A conflicting row then holds the counterparty's trade, which the member had turned off.
`docs/cli.md` says that the column "keeps each row's flag". With 0.5.0's own command, the file has no such column, and the node's setting applies. Python's `list_queued_trades(holds_conflicts=False)` returns nothing for such a node.
It showed once with the released node, and in each run of the test, which removes the new field from the response.

**Cause.** `QueuedPage::no_conflict_hold_indexes` (`kairn-member/src/api/types.rs`) defaults to an empty list, so `format_trade_file` (`statement/csv.rs`) cannot tell an absent field from "all rows have the flag". `_QueuedPage` in Python does the same.

**Fix.** An absent field stays absent. `kairn queued` then leaves the column empty, so the new node's setting applies, as in 0.5.0. Python raises `ValueError` if it is asked to filter by a flag that the node does not list.

**Test.** `trade_file_has_no_flag_that_the_node_did_not_list` (kairn-member), and `test_file_of_queued_trades_repeats_each_submission`.
