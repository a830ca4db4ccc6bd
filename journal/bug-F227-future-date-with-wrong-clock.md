# F227: with one replica down and one clock ahead, a future date blocks the member's outbox

Status: open

A model testing the core found it. It is a variant of F85 and F152, and needs two faults and a mistyped date.

**Symptom.** Of three replicas, one is down, and one has a clock that is 400 days ahead. Batches settle with the right date. A trade dated 30 days ahead stays `queued`, with `trade_date ... is ahead of the ledger's date`,
and so does every later trade of that member, for as long as both faults last. It should be rejected (C30). `docs/backup.md` says that nothing is affected if a minority of the clocks is wrong (R15).
It showed in three runs of three. With all replicas running, the trade is rejected and the next is accepted.

**Cause.** `find_date_refusal` (`kairn-gateway/src/intake/date.rs`) refuses every date up to `MajorityTime::max_time_ms`. That is an upper bound, and while only a bare majority answers it is the highest of their clocks.
`find_unreported_date` (`kairn-replica/src/leader/date.rs`) reports only the estimate, so the refusal never ends. The member node splits a refused group only for a quota, so later groups wait behind it.

**Proposed fix.** Refuse only dates that the estimate `time_ms` allows, plus a small margin, since only those will be reported. Or let the node send the groups of other dates past one that gets `LedgerDateBehind`, which ends this whole family of bugs.

**Why it is open.** The two running replicas cannot tell whose clock is right. If they trusted the estimate, the opposite fault, a clock that is behind after a long outage, would finally reject today's trades.
Letting other dates pass changes the order of the outbox, and was not built. The outbox's lanes do not suffice: there is one for each counterparty, so the row would still block that counterparty's trades.
Lanes by date would change the order of one counterparty's rows, and their recovery after a restart. Trades only wait, and the wait ends with either fault.

**Test.** `test_future_date_delays_no_other_trade` in `tests/known_issues` is expected to fail.
