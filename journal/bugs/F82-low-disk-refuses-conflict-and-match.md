# F82: below `min_free_disk_bytes`, a conflicting row held nothing and a match was refused

Status: fixed

A model testing the member node found it. Batches went on, so the buyer paid 50,000 against its own record of 5,000, and a matched trade could not settle.

**Cause.** The intake refused every trade group on a nearly full disk, before the ledger could see that no row is new.

**Fix.** Under rules 5 a group can have the flag `adds_no_trade`. The intake takes such a group on a nearly full disk, and the ledger rejects a row of it that would be new (`Withdrawn`), so the flag admits no trade.
The node moves the rows with the id of a pending trade into such groups (`outbox/ahead.rs`). A row that is signed already moves after a fence. The rows that pass a quota use the same flag.

Under rules 4 the node holds the trade of a conflicting row itself, as at a quota ([F34](F34-pair-quota-blocks-outbox.md)). A match waits until rules 5 are active (K39).

**Rejected.** Letting the ledger decide, as for quotas: each refused group would then be written to the disks that are nearly full. Refusing a flagged group that has a new row: that needs a path back into the queue, and a rejection
is also what [F36](F36-queued-trade-cannot-be-held-in-pause.md) needs. An own hold for every refusal: the simulation's checker takes each hold for a request of the back office.

**Cost.** A flag and a rejection in rules 5. A fence for each search that finds such a row in a signed group. A member can make the log grow on a nearly full disk with flagged groups, at its usual rate limit, as it already could with other commands.

**Tests.** `conflict_and_match_are_answered_while_the_disks_are_nearly_full` (kairn-member) and `group_without_new_trades_needs_no_room_and_withdraws_a_new_row` (kairn-ledger). The auditor's random histories include the flag.
