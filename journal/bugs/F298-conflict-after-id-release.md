# F298: a queued row holds the counterparty's trade after a release of its id

Status: closed by a change of the promise

A model testing the member node suspected it, and another reproduced it on real processes. The trade only waits, and an event reports the hold.

**Symptom.** The member held and released `T0` while its row was `queued`. The counterparty's `T0`, with other terms, was then accepted first, and the member's row held it. `docs/member-api.md` says that a conflicting row "must not hold one that was released after it". It showed in 2 of 2 runs.

**Cause.** A release by number waits for the queued rows that could hold its trade (`wait_for_queued_conflicts`). A release by id only sets a mark, which the acceptance ends, and the row is signed later.

**Why it stayed open.** No fix was built, because each of the two possible outcomes is worse. At the release, the counterparty's trade did not exist, so the member released its own terms. Without the hold, the trade would settle on terms that the member has never seen (C20).
Making the release wait for the row's answer would fail each release of a queued trade in a pause. The member can release the trade again, once it has seen the conflict.

**Fix.** The promise changed, and the outcome did not. Under rules 6 a release names the terms that it accepts. A release by id has seen none of the counterparty's, so the row still holds the trade, and a second release lets it settle.

**Test.** `test_release_of_an_id_accepts_no_terms_that_the_member_has_not_seen`.
