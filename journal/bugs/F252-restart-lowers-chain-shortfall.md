# F252: a restart in a pause lowers the shortfalls of a covered chain

Status: fixed

A model testing the fixes of [F186](F186-unrelated-shortfall-hides-another.md) and [F220](F220-shortfall-after-restart.md) found it, by comparing an active node with a restarted standby. It is minor.

**Symptom.** A dealer's new purchase and its rolled resale were covered together, and rolled in the last batch before a pause. `/v1/pending` and the projection gave shortfalls of EUR 400 and 3 securities.
After an orderly restart they gave 289 and 2, until a batch had settled: so for the whole pause. In a random run, the active node gave EUR 211 and the restarted standby 12, with other wait reasons.
M8 says that a member's nodes keep the same books, and `docs/settlement.md` that such an instrument's receipts do not count. The lower amount counts the receipts of a chain that the batch could not settle.

**Cause.** `Books::restore_cover` (`kairn-member/src/books/shortfalls.rs`) passes no `FrozenBatch`, so `BatchCover::has_backlog` is false. `RolledTrades::compute_shortfalls` then takes the batch's own trades as untried, and finds no covered chain.
The same function also takes the cover of a batch without the backlog, which a running node skips. One random run had a shortfall of 1 at the active node and 2 after a restart, which may be that.

**Fix.** A restarted node assumes that the checkpoint's batch had the backlog, which is true unless it overlapped the previous batch.

**Rejected.** Storing the fact: the checkpoint would need a new format, which 0.5.0 could not read.

**Cost.** After an overlapping batch, a restarted node can give a higher figure than a running one, until the next batch settles. The fix of [F285](F285-restart-after-overlap.md) removed that.

**Test.** `test_restart_keeps_the_shortfall_of_a_covered_chain`.
