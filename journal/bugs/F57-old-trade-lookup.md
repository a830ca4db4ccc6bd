# A trade that waited for days could not be looked up

Status: fixed

A model testing under stress found it. A trade was held while its dealer settled 38 million others. Each look-up then failed after 10 s, and delayed other members' reads.

**Cause.** The replica read every statement from the trade's batch on, in one job that no timeout cancelled, and charged them all to the shared pacer. Each retry started again.

**Fix.** The search runs from both ends, and skips the statement of a batch whose report shows no retried or cancelled trade. Each step of 256 KiB waits for its own turn, and ends with its caller. A repeat continues where the last attempt stopped.

**Rejected.** A stored index of outcomes: it needs a new file, and a pass over all old history.

**Limit.** If both the trade and its outcome are days old, and every batch between retried some trade, the first requests can still time out. Repeats then succeed.

**Test.** `lookup_of_a_trade_that_waited_needs_none_of_the_batches_between`.
