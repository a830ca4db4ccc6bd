# F257: refused rows for 512 counterparties block the whole outbox

Status: fixed

A model testing the member node suspected it from the code, and another reproduced it on the in-memory cluster. It only delays trades.

**Symptom.** A member at `max_pending_trades` submitted rows for 600 counterparties. A later row that needed no room got no answer in 60 batches.

**Cause.** Each lane keeps one refused row in flight. `count_unanswered_trades` counted those against the rate window, whose minimum is 512 trades.

**Fix.** A refused group does not count, as in the sequence window. A refused group of several rows is split at once, so this adds at most one row for each counterparty.

**Wrong guess.** That signing more than 256 refused rows again displaces a group of the main queue for good. A limit on that changed no result of the test, and was removed. By the code, the next funding answer starts a fence for such a group.

**Test.** `more_refused_lanes_than_the_smallest_rate_window_delay_no_row_that_has_room` (kairn-member).
