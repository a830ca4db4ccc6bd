# F248: a conflict below the retention floor holds nothing while another row of its request is queued

Status: fixed

A model testing the fix of [F210](F210-repeat-below-retention-floor.md) found it. It needs no fault.

**Symptom.** A trade had rolled for six days, and the pair was at its quota. The buyer sent one request with a conflicting row for that trade, and a new trade, which stayed `queued`.
The seller deposited the security 5 s later, and the disputed terms settled. The row was then answered `rejected`, without a hold. It breaks C20, and "It holds that trade, normally within a second" (`docs/member.md`).
The window is the request's timeout, 30 s by default, which is three batches. A full batch or a slow large request does the same. It showed in 2 of 2 runs. After five days, or without the queued row, the trade is held.

**Cause.** `submit_trades` (`kairn-member/src/api/submission.rs`) calls `ExpiredRows::answer_rows`, which sends the hold, only after `wait_for_answers` has returned for all other rows.
That happens in the response's body, so by the code a caller that disconnects meanwhile gets no hold at all, although its other rows are sent.

**Fix.** The holds of the rows that the books answer run beside the wait for the other rows.

**Cost.** A caller that disconnects at once may still get no hold. It has no answer then, and repeats the request.

**Test.** `test_conflict_holds_a_pending_trade_beside_a_queued_row`.
