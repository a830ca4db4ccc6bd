# F325: a cancellation that withdraws a queued trade waits 30 s at a key rotation, and then has an unknown outcome

Status: fixed

A model testing the fix of [F318](F318-hold-waits-for-replaced-node.md) found it. That fix is incomplete, and this is no regression. It is minor, and needs no fault.

**Symptom.** During a pause, under rules 5, a cancellation withdrew a queued trade, and `kairn rotate-key` ran just afterwards. The request waited 30 s, and then got 504, "some queued trades have no answer", although the row had its answer.
The documents say that the node keeps running (M18), and the journal of F318 names cancellations. A single cancellation waits in the same way. By the code, the pending trades of the same list get no cancellation until the caller repeats it.
With continuous cancellations, all 4 threads were blocked within 24 rotations. The test fails at its first or second attempt, also with the program from before F318's fix, and passes without the rotation.

**Cause.** `QueuedTrades::withdraw_selected` (`kairn-member/src/api/queued_trades.rs`) calls `wait_for_log_end` under a plain `timeout`. The rotation stops that node, so its cursor never advances.
By the code, `ExpiredAnswers::merge_acks` (`api/expired_trades.rs`) and `check_repeated_rows` (`released_conflicts.rs`) wait in the same way, until the submission's timeout.

**Partial fix.** All three waits end when the node stops (`run_until_stopped` in `api/freshness.rs`), with the result that they had at their timeout: 504 for the withdrawal, `unknown` for the expired row, and 503 for the repeated submission.
The withdrawal's outcome stays unknown, because only the books show whether a trade with that id was accepted meanwhile. The caller must still repeat the request, which the Python client does itself.

**Rejected.** Ending `Context::wait_for_log_end` itself: the node's own tasks share it, and `check_repeated_rows` also waits elsewhere.

**Why it stayed open.** The wait is gone, but the 504 remains, and the repeat reports the withdrawn trade as absent. A definite answer needs the request to continue on the next node, which was not attempted.

**Fix.** Under rules 6 a cancellation is one command, whose outcome is the answer. It precedes the rotation in the control stream, or it is not signed and gets 503.

**Test.** `tests/regressions/standby/test_cancellation_at_key_rotation.py`.
