# F254: a member that polls for funding calls stays absent after one missed call

Status: fixed

A model testing the fix of [F208](F208-absent-manual-answer.md) found it. That fix is incomplete.

**Symptom.** A member with stopped funding reads `kairn funding` or `GET /v1/funding-calls`, and answers each open call manually. It misses one. From then on, funding closes and the batch settles a few milliseconds after each freeze,
so the list of calls is empty. The member has no call to answer late, and its funded trade rolls in every batch (C13, M4). `kairn funding` shows `ready yes`, and does not say that an answer to an already settled batch is the way out.
With 3 s batches, a timeout of 2.5 s and polls 1 s after each close, it showed in 2 of 2 runs. Without the missed call, the first poll's answer settles the trade.
A poll that happens to fall between a freeze and its settlement ends it: with 500 ms batches, 1 of 25 did. A back office that answers `funding_called` events is not affected.

**Cause.** The node sends `ReportReady` only after a manual authorisation got `FundingNotOpen` (`execute_once` in `kairn-member/src/api/commands.rs`), and `Books::list_calls` lists only unsettled batches. The regression test answers batch 1, which no user would.

**Fix.** `kairn funding report-ready`, the action `report_ready` and Python's `report_ready` send `ReportReady`. The warning `funding_stopped` names the command.

**Rejected.** Reporting ready at each read of the calls: a monitor would then delay every batch.

**Test.** `test_funding_waits_again_for_a_member_that_answers_manually`.
Its case without a late answer failed in 2 of 2 runs when `report_ready` sent no `ReportReady`.
