# F389: a deferred row blocks the rows with its id on other dates

Status: fixed

A model found it by reading the outbox of rules 6, and reproduced it on real processes. No release had it.

**Symptom.** Yesterday's `T1` waited for a pair's quota. Today's `T1`, which repeated a pending trade with `"hold": true` and needed no quota, stayed `queued` behind it, and the trade was not held. With another id it was answered at once.
A back office that starts its ids anew each day could so have one counterparty's quota delay its trades with all others.

**Cause.** The outbox signs only the oldest of the rows with one id, and ignored their dates.

**Fix.** It signs the oldest of each date.

**Test.** `test_deferred_row_delays_no_match_with_its_id_on_another_date`.
