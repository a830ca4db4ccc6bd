# F365: a look-up without a date scans every pending trade

Status: fixed

**Symptom.** With 2 million pending trades, 0 of 2,624 look-ups without a date answered in 250 ms. So did a look-up of an unknown id.

**Cause.** Only the books know a pending trade whose date has left the ledger's index, and they had no index by id. Scans ran one at a time. Each look-up also sent one query for each date of the retention window, and five to probe the network.

**Fix.** The books and the outbox are indexed by trade key, and a look-up of a pending trade takes one round trip. [member-api.md](../member-api.md) has the times.

**Test.** `only_a_selection_by_counterparty_waits_for_other_scans`.
