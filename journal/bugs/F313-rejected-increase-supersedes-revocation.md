# F313: a rejected increase of a standing cap supersedes a delayed revocation

Status: fixed

A model testing the fix of [F288](F288-delayed-revocation-takes-later-increase.md) found it. It is a regression of that fix.

**Symptom.** A member with a standing cap of 1,000 sent a revocation, which was delayed in transit. It then sent an increase that the ledger rejected (422, "would exceed 2^63 - 1"). The revocation got 409 `superseded`,
"a later request has changed the same trade or setting", although nothing had changed. A later purchase was debited under the cap. That breaks C16 and I16 (a 422 changed nothing). It showed in 3 of 3 runs, and an increase of 0 does the same.
Without the increase, or before the fix of F288, the cap is revoked and the purchase waits.

An increase that applies has a related effect. After a delayed revocation and an increase of 5, the cap is 1,005, and in the order of the requests it would be 5.
That needs no delay in transit. A revocation and, 1 s later, an increase waited in the node during an outage of 2.5 s. The revocation got 409 and the cap was 1,005 in 4 of 6 attempts; before the fix of F288 the cap was 0 in 4 of 6.
Both requests first wait in `find_result`, and are then signed in either order. The manual says to repeat the revocation,
but its table of errors still gives "None" as the next step for `superseded`, and the message that the command line prints does not say that the whole cap remains.

**Cause.** `RequestOrder::record_changes` (`kairn-member/src/request_order.rs`) records the increase when it is signed, and nothing removes the entry if the ledger rejects it. An increase of 0 is recorded too.

**Fix.** The fix of F288 is undone, so an increase supersedes no revocation. Each proposed repair still left a case in which a refused revocation keeps a cap that the member wanted gone.

**Cost.** F288 is open again.

**Test.** `tests/regressions/funding/test_rejected_increase.py`.
