# F227: with one replica down and one clock ahead, a future date blocks the member's outbox

Status: fixed

A model testing the core found it. It is a variant of F85 and F152, and needs two faults and a mistyped date.

**Symptom.** Of three replicas, one is down, and one has a clock that is 400 days ahead. Batches settle with the right date. A trade dated 30 days ahead stays `queued`, with `trade_date ... is ahead of the ledger's date`,
and so does every later trade of that member, for as long as both faults last. It should be rejected (C30). `docs/backup.md` says that nothing is affected if a minority of the clocks is wrong (R15).
It showed in three runs of three. With all replicas running, the trade is rejected and the next is accepted.

**Cause.** `find_date_refusal` (`kairn-gateway/src/intake/date.rs`) refuses every date up to `MajorityTime::max_time_ms`. That is an upper bound, and while only a bare majority answers it is the highest of their clocks.
`find_unreported_date` (`kairn-replica/src/leader/date.rs`) reports only the estimate, so the refusal never ends. The member node splits a refused group only for a quota, so later groups wait behind it.

**Attempts.** Two fixes were built, and run once each on real processes with libfaketime. Neither was kept.

| attempt | this bug | what went wrong |
|---|---|---|
| The replica refuses only the dates that its estimate `time_ms`, plus an hour, allows. | The future trade was rejected, and 160 of 160 later ones were accepted. | In the opposite fault, 5 of 5 of today's valid trades were finally **rejected**; without the change they stay `queued`. That fault is an outage of three days, with one replica lost and another's clock still at the start of the outage. |
| The client sends later groups past one that got `LedgerDateBehind`. | The future trade stayed `queued`, and the next 108 were accepted. | Trades then stayed `queued` again, until a restart of the node. By reading, the refused group still counts as the oldest in `has_room_for_group`, whose window is 128 sequences. |

**Why it stayed open.** The two running replicas cannot tell whose clock is right, so any rule at the replica that rejects this trade also rejects a valid one in the opposite fault. That turns a delay into a wrong answer.
The second attempt needs a further kind of refused group in the outbox, which its windows skip, and which a fence keeps out of the lanes: there is one lane for each counterparty, so the row would block that counterparty's trades.
It would also change the order of one counterparty's rows after an ordinary long outage. That is riskier than the bug: trades only wait, and the wait ends with either fault.

**Fix.** Under rules 6 no date is refused. The ledger rejects a date outside its window, and that answer is final, so no later row waits for it. The two faults can now get a valid trade rejected instead of delayed, if the ledger's date is days behind.

**Test.** `test_future_date_delays_no_other_trade`.
