# F208: after one unanswered call, a member can no longer authorise a batch manually

Status: fixed

A model testing the core found it.

**Symptom.** A member stops funding, or has no `batch_cash_limit`, and answers calls with `authorise_batch`. It leaves one call with a debit unanswered, which is the purpose of a stop.
From then on, funding closes a few milliseconds after each freeze, as soon as the counterparty's node has answered. With `funding_timeout_ms = 4000`, four answers that were each sent 0.5 s after the call got
`batch N is not frozen and open for funding`, and the funded trade rolled in every batch. If the member answers the first call, with the same delay, the trade settles.
M4 says that manual authorisations still apply after a stop, and C13 that a trade settles once its parties have cover. The only ways out are a standing cap, which `requires_own_record` refuses, or automatic funding of everything.
It showed in three runs of four; in the other, a disk stall kept one batch open. The control passed in each run whose set-up succeeded.

**Cause.** `mark_absent_members` (`kairn-ledger/src/settlement/close.rs`) makes the member absent, and `is_funding_ready` does not wait for it. Only `ReportReady` or an applied `AuthoriseBatch` ends that.
The node sends `ReportReady` only in `Funder::answer_calls` (`kairn-member/src/funding/funder.rs`), which runs only with a limit and with funding on. The member API has no action for it.

**Fix.** When a manual authorisation is rejected with `FundingNotOpen`, the node sends `ReportReady` before it answers, and the message says to answer the next call. This works under any rules.

**Rejected.** Reporting ready after every missed call while funding is stopped: each batch would then wait the whole funding timeout for a member that does not intend to answer.

**Cost.** A member that always answers too late delays every other batch by the funding timeout. The first answer after a missed call can still fail.

**Test.** `tests/regressions/funding/test_absent_manual_answer.py`.
