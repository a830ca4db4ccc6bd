# F286: before the first settled batch, a request without a date searches 800 dates from 1970

Status: fixed

A model testing the fix of [F280](F280-lookup-in-long-pause.md) found it. It is a regression of that fix. It is minor, and needs no fault.

**Symptom.** No batch had settled yet. `kairn hold --file` with 100,000 ids and no dates took 18 s, almost two default batches, in which the trades can settle. The program from the start of the round takes 1 s.
With 20,000 ids it took 3.9 s in 2 of 2 runs, and 0.2 to 0.4 s once a batch had settled. A look-up takes 50 ms instead of 10 ms. By the code, a new member has it too until its first batch settles, and replicas of 0.5.0 get one query for each id and date.

**Cause.** `Checkpoint::new` sets `date` to `TradeDate(0)`. So `pause_days` in `list_retained_dates` (`kairn-member/src/api/trades.rs`) is the 800 days from 1970-01-01.
By the code, F280 therefore also remains for such a member: the dates that the ledger accepts before this machine's window are not searched.

**Fix.** Before the member's first statement, the ledger's date is the retention floor plus the retention period. With replicas of 0.4.0, which give no floor, it is the genesis date.

**Rejected.** Beginning `pause_days` at the floor, which omits the ledger's newest dates if this machine's clock is behind.

**Cost.** With replicas of 0.4.0, a new member searches the dates since the genesis until its first statement.

**Test.** `lookup_before_the_first_batch_searches_only_recent_dates` (kairn-member) checks the exact dates, also with the ledger's clock behind and ahead.
