# F176: a delayed release strips the conflict flag of a later submission, and the disputed trade settles

Status: fixed

A model testing the fix of [F147](F147-retried-conflict-undoes-release.md) found it. It is a regression of that fix.

**Symptom.** A release was delayed on its way to the node. The back office then began a submission that conflicts with the counterparty's trade, and the release arrived between that call's token and its request.
The row was rejected without a hold (`is_counterparty_trade_held` is false), and the trade settled on the counterparty's terms. So it does if the release is refused with 409 `superseded`, "this one changed nothing".
It breaks C20, and "a request that is delayed on its way to the member node overrides no later one" (`docs/guarantees.md`). Each case showed in 2 of 2 runs.
If the same release arrives before the submission begins, or after its answer, the trade stays held. A first attempt that is lost widens the window to the retry.

**Cause.** `wait_for_queued_conflicts` (`kairn-member/src/api/queued_conflicts.rs`) calls `RequestOrder::add_release_barriers`, which records the release at `take_position()`: its arrival, not its token.
It does so before the release is checked. `is_released_since` then takes it for later than the submission's first token, and the retry loses its flag.

**Fix.** A release is recorded at the position of its token, and a stale token fails before anything is recorded. A release that began after the submission can still fail later, but then a later hold or a queued conflicting row keeps the trade held, or its caller repeats it.

**Test.** `test_delayed_release_does_not_override_a_later_conflict`.
