# F343: `kairn events --follow` exits at a key rotation

Status: fixed

A model testing the fix of [F330](F330-long-poll-at-key-rotation.md) found it. It is no regression, it is minor, and it needs no fault. No event is lost: the last page printed has the cursor to resume from.

**Symptom.** `kairn events --follow` ran during `kairn rotate-key`, and exited with "the key is not admitted to this network, or was replaced" or "the member node is waiting for the cluster".
Its help says "Keep printing new events until Ctrl-C", and M18 that the node keeps running. With batches of 200 ms on a busy machine, it exited at 20 of 40 rotations, and with the program from before F330's fix at 18 of 40.
With batches of 10 s it exited at none of 15. The test failed in 3 of 3 runs, and passes without the rotation.

**Cause.** The fix of F330 covers only a poll that is waiting when the node stops. If the cursor advances between the registration of the new key and the stop, `build_response` (`kairn-member/src/api/events.rs`) reads the page with the old key, and gives 503.
So does a poll that arrives while `ApiState::node` is `None`. `list_events` (`kairn/src/commands/back_office/events.rs`) returns at any error.

**Fix.** `kairn events` repeats a request for a page that gets 503, for 30 s.

**Cost.** During an outage, the command fails 30 s later.

**Test.** `tests/regressions/interfaces/test_events_with_unavailable_page.py`, in which a proxy gives the 503. The finder's race passes too.
