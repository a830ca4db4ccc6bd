# F47: after a pause over midnight, today's trades enter yesterday's statement

Status: fixed

**Found by** a model testing the core ledger.

**How it showed.** A trade that was submitted and settled on the second day appeared in the first day's statement, which had already been downloaded.

**Cause.** A late batch had the first missed close as its `close_time_ms`, and that dates it.

**Fix.** Under rules 5, a batch that freezes on a later UTC date than its scheduled close has the time of its `Freeze`. The last missed close
would not do: it can also precede midnight. Before rules 5, F46 keeps such a statement from counting as complete.

**Test.** `batch_that_freezes_after_midnight_has_the_later_date` (kairn-ledger), and the auditor's random histories.
