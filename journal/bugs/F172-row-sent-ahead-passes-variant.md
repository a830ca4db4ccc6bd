# F172: a row that is sent ahead can pass an earlier variant

Status: fixed

A model reading the member node found it. It was reproduced only on the outbox's state machine.

**Symptom.** Behind a quota, a matching row could be sent before an earlier conflicting row of the same trade. The trade could then settle instead of being held.

**Cause.** `send_ahead` handles one chunk for each acquisition of the outbox's lock, and checked only the open groups. It left rows behind: after its deadline, while an earlier variant was open, and when a fence had moved them to a new chunk.

**Fix.** The search ends at its deadline. It also keeps the keys of the rows that it left behind, and sends no variant of them. The next search sends those in order.

**Rejected.** Scanning the earlier chunks for each row with a variant: that is quadratic, under the lock.

**Test.** `row_is_not_sent_ahead_of_a_variant_that_the_search_has_skipped` (kairn-member). The case of the deadline is a race between two threads, and has no test.
