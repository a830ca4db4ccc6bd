# F243: a release for a counterparty leaves a hold that the hold for that counterparty set

Status: fixed

A model testing the fix of [F36](F36-queued-trade-cannot-be-held-in-pause.md) found it. That fix caused it. It delays a trade, and pays nothing wrongly.

**Symptom.** A member runs `hold --counterparty` while a trade with it is `queued`. The network then rejects that row, here for a revoked agreement; a suspension or a limit is as likely for a counterparty whose trades are being held.
Later, `release --counterparty` reports no failure, and the member submits the trade again. It is accepted with the member's own hold, and does not settle until somebody releases it again. No view shows that hold before the acceptance.
It breaks C8 and C13, and the documents except only a trade "that was held by its id". It showed in 2 of 2 runs, and not if the row is accepted at once.

**Cause.** `select_counterparty_trades` (`kairn-member/src/api/trade_references.rs`) held the queued rows with `SetIdHolds`, whose marks did not tell why. The release lists only the rows that are queued then, and `SetCounterpartyHold` lifted no such mark.

**Fix.** `SetIdHolds` names the counterparty ([F263](F263-release-for-other-counterparty.md)), and a later `SetCounterpartyHold` for the trade's counterparty overrides such a hold. The node sends that release in every history epoch, unless a later instruction for the counterparty has begun.

**Rejected.** Letting that release lift every hold of an id: a delayed one would undo a later hold by id, whose counterparty the node does not know.

**Cost.** A release for a counterparty takes one more command, and the ledger keeps one sequence for the pair.

**Test.** `test_release_for_a_counterparty_lifts_the_hold_of_a_rejected_row`; `counterparty_release_lifts_only_earlier_holds_for_that_counterparty` (kairn-ledger).
