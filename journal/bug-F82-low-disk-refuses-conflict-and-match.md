# F82: below `min_free_disk_bytes`, a conflicting row holds nothing and a match is refused

Status: open

A model testing the member node found it. Batches went on, so the buyer paid 50,000 against its own record of 5,000, and a matched trade could not settle.

**Cause.** The intake refuses every trade group on a nearly full disk, before the ledger can see that no row is new.

**Tried.** The member node holds the trade of a conflicting row itself while a quota refuses; see [F34](bug-F34-pair-quota-blocks-outbox.md). Doing so for every refusal kept the wrong trade from settling on
real processes. It was taken back, because the simulation's checker models no `Instruct`, and takes each hold for a request of the back office, so it failed in about a tenth of the seeds.
What remains is to teach the checker the node's own holds, and to add `Refusal::DiskFull` in `outbox/known_trades.rs`.

A match needs more: a flag on the group that forbids new trades, which the intake and the ledger would both check. That was not built.

**Test.** `test_match_is_answered_while_the_disks_are_nearly_full` is expected to fail.
