# F105: a repeat with another conflict flag was rejected, and its queued copy then settled

Status: fixed

A model testing the clients found it, in the fix of K3. A group waited behind a quota. A repeat of one of its rows, with the other conflict flag or amended terms,
overtook it and was rejected. The first copy settled later.

**Cause.** The outbox merges only equal rows, and K3's fix removed the check that kept other repeats behind.

The fix of F34 had since narrowed this to a repeat that is sent before the refusal arrives, so the tester's script no longer reaches it.

**Fix.** No row is signed while an open group has a row with its date, id and counterparty (`outbox/variants.rs`). That holds for the main queue, for a lane, and for rows that are
sent ahead. `UnansweredRows` is keyed by date and id, so it finds such rows without a further lookup.

**Cost.** Such a repeat, and the rows behind it, wait for the earlier group's answer or its split. While two such rows are queued, each group is decoded once more. Not measured.
A row with another counterparty is another trade, and is not ordered against the first.

**Test.** `repeat_with_other_terms_or_conflict_flag_does_not_overtake_the_refused_row`. It covers the main queue. `lane_sends_no_row_while_its_variant_is_open` and `row_is_not_sent_ahead_while_its_variant_is_open` cover the others.
