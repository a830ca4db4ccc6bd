# F210: a pending trade below the retention floor is answered `rejected`, is not held by a conflict, and settles

Status: fixed

A model testing the core found it. It needs no fault, and is the other half of [F131](F131-future-dated-repeat-rejected.md).

**Symptom.** A trade rolls for six days, for example because its seller lacks the security. With the default `retention_days`, its date is then below the retention floor.

1. Its unchanged repeat gets `rejected: trade_date is outside the retention window`. After a deposit it settles. `docs/guarantees.md` says that a trade whose last answer was `rejected` never settles,
   and `docs/member-api.md` that submitting again is always safe (I12, C2). A back office that resends its open trades books a rejection, and may enter the trade again under today's date.
2. The counterparty's row with other terms gets the same answer, and holds nothing, so the disputed terms settle under a trusted agreement. The guarantee is that a conflicting submission holds the trade under any agreement (C20).

Both showed in two runs of two. After five days, the repeat gets `duplicate`, and the conflict holds the trade. By the code, a trade that is accepted on the last day of its window, and repeated after midnight because its answer was lost, is rejected too.

**Cause.** `admit_group` (`kairn-ledger/src/admission/trades.rs`) rejects every row of a date below the retention floor. `may_repeat` covers only dates after the window, although the ids stay down to the index floor,
and a pending trade stays for ever. The member node passes the rejection on, although its books have the trade.

**Fix.** The member node's API answers such a row from its books (`api/expired_trades.rs`): `duplicate` for equal terms, and for other terms a conflict, with a `Hold` if the row has the flag.
A row whose date has clearly expired does not enter the outbox, so it is never `queued`, and has no `trade_rejected` event. If its hold gets no answer, it is `unknown`.
Any other row that the ledger rejects for its date is looked up afterwards, which covers midnight, and a future date that a wrong clock admitted. It works under every version of the rules.

**Rejected.** Extending `may_repeat` in rules 5: the index drops a date about two days later, while a trade can stay pending for ever.

**Cost.** A request with an expired date reads the pending trades up to twice, and waits for the books.

**Limits.** A trade that has settled is outside the window, so its repeat is still rejected ([F239](F239-rejected-repeat-of-settled-trade.md)). So is the match of an unmatched trade, which then cannot settle.
A row whose date expires while it is queued still has its `trade_rejected` event, and the outbox sends its hold ([F240](F240-conflict-expires-while-queued.md)). Programs that use the node's Rust API get the ledger's answer.

**Tests.** `tests/regressions/outbox/test_repeat_below_retention_floor.py`.
