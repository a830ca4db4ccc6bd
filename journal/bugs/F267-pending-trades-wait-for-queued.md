# F267: a bulk hold marks the queued trades before it holds the pending ones

Status: fixed

A model testing the fix of [F36](F36-queued-trade-cannot-be-held-in-pause.md) found it. That fix caused it.

**Symptom.** With 2.6 million queued trades, `hold --counterparty` took 20 s to reach the pending trades, which could settle meanwhile.

**Cause.** The selection of the trades also sent the marks, and searched for the ids that were accepted first.

**Fix.** `instruct_trades` (`kairn-member/src/api/instructions.rs`) holds the pending trades first, then marks the queued ones, and then holds those that were accepted in between.

**Cost.** The marks follow the holds of the pending trades. One scan of the outbox still precedes both.

**Test.** `bulk_hold_of_pending_trades_does_not_wait_for_the_queued_ones` (kairn-member).
