# F127: a queued amendment blocked the release of the member's own trade

Status: fixed

A model reading the fix of [F25](F25-queued-conflict-undoes-release.md) found it, and a test reproduced it.

**Symptom.** Under rules 4, held trades filled the member's room, and a row with other terms waited for that room. The release waited for the row, so it failed with 503 until the operator made room.

**Cause.** A release waited for every queued row with the trade's id, the conflict flag and other terms. Such a row holds only a trade that the counterparty submitted.

**Fix.** The release of a trade that the member submitted waits for no row. For the counterparty's trade it still waits. Rules 5 answer that row without room; under rules 4 it needs room (K39).

**Test.** `queued_amendment_does_not_block_the_release_of_an_own_trade`.
