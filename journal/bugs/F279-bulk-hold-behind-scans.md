# F279: a bulk hold waits behind every other scan of the books

Status: fixed

A model testing the fix of [F249](F249-bulk-instructions-exclude-member.md) found it. It is a cost of that fix that its journal file does not record. It is minor.

**Symptom.** A member had 1,000,000 pending trades, and 64 threads read its projection. `instruct_trades("hold", ...)` for one dated trade took 9.3 s, almost a default batch, in which the trade can settle.
With one reader it took 0.4 s, and with the program from the start of the round and 64 readers 0.3 s. With 32 readers it took 5.5 s, and beside 32 look-ups without a date 3.6 s. `hold_trade` still takes 0.3 s.

**Cause.** `scan_lock` (`kairn-member/src/node.rs`) is one queue for reads and instructions, and `select_listed_trades` (`api/trade_references.rs`) joins it twice for a hold.

**Fix.** Reads pass a lock of their own first, so at most one is ahead of an instruction's scan.

**Cost.** A single instruction without a date finds its trade like a read, and still waits with them.

**Test.** `scan_for_an_instruction_waits_for_at_most_one_read` (kairn-member).
It failed without the reads' lock. `concurrent_reads_join_the_queue_of_scans_one_at_a_time` fails if the projection or the look-up of a trade bypasses that lock.
