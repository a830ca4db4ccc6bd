# F293: a large bulk hold makes an unrelated hold or funding stop fail as superseded

Status: fixed

A model testing the command line and the member API found it.

**Symptom.** In a pause, a member had 400,000 pending trades with each of two counterparties, and ran `kairn hold --counterparty` for both at the same time.
One command printed "245760 held, 154240 already settling or still queued". Those trades were neither: they were pending and not held, and settle after the pause. That showed in two of three runs.

A single hold or a `PUT /v1/funding` stop whose order token precedes a hold of 530,000 other trades gets 409 `superseded`: "a later request has changed the same trade or setting". That showed in every run; 500,000 pass.
No request had changed either. The next step that `docs/member-api.md` gives for that code is "None", so the back office does not repeat the hold or the stop, and the member pays. That breaks I16 and I19.

**Cause.** `ChangeTable::has_later_change` (`kairn-member/src/request_order.rs`) returns true for every subject once `position < floor`, and the floor rises when the table exceeds 524,288 entries.
`RequestOrder::record_changes` and `send_command` (`api/instruction_commands.rs`) report that as `RequestSuperseded` and `SKIPPED`. The trades' entries also evict those of the funding switch, caps and agreements.

**Fix.** The tables are eight times as large, as for [F292](F292-large-file-evicts-own-token.md). A request from before an eviction gets `stale_order_token`, which asks for a repeat, or in a bulk instruction an unknown outcome. Only a recorded change gives `superseded`.

**Test.** `eviction_keeps_later_changes_and_refuses_earlier_requests` and `release_of_two_million_trades_refuses_no_request_for_another_trade` (kairn-member). The case with 530,000 trades passes on real processes.
