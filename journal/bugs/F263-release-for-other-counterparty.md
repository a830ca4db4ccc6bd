# F263: a release for one counterparty lifts the hold of a queued trade with another

Status: fixed

A model testing the fix of [F36](F36-queued-trade-cannot-be-held-in-pause.md) found it. It has the cause of F243, but here a held trade settles. It needs an unusual input.

**Symptom.** While its outbox waited, a member submitted `T1` with a wrong counterparty, C, and then corrected it to S under the same id. Both rows were `queued`. It held all its trades with S, which counted `T1`, and then released those with C.
The network rejected the first row for a missing agreement, accepted the second without a hold, and settled it. The member never released a trade with S (C21). It showed in 2 of 2 runs, and not if the row with C has another id.
By the code, a hold for C likewise holds the later trade with S.

**Cause.** `select_counterparty_trades` (`kairn-member/src/api/trade_references.rs`) turns the queued rows into a `SetIdHolds`, whose marks have only a date and an id.

**Fix.** A `SetIdHolds` for a counterparty sets a separate mark of the id and that counterparty. At the acceptance, the later of that mark and the id's own decides (`take_hold`).
If the id is accepted with another counterparty during a hold, release or cancellation for one, the node no longer instructs that trade by number.

**Rejected.** A flag on the id's mark, which was the first fix of F243, or one counterparty in it: an id can be held for one counterparty and released for another. A check of the outbox misses rows that were rejected.

**Cost.** Such marks count towards the member's limit, and one for another counterparty stays until its date expires.

**Test.** `test_release_for_another_counterparty_keeps_the_hold_of_the_same_id`; `instruction_of_an_id_for_a_counterparty_changes_no_trade_with_another` (kairn-ledger); `release_for_a_counterparty_skips_an_id_that_is_accepted_with_another` (kairn-member).
