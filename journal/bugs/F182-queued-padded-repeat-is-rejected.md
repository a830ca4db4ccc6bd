# F182: the repeat of a padded id that is still queued is rejected, and the trade settles

Status: fixed

A model testing the fix of [K36](K36-respelled-id-settles-twice.md) found it. The fix of F89 was incomplete.

**Symptom.** A node of 0.4.0 answered `queued` for `"T1 "` behind a full batch, and was upgraded. The unchanged repeat got `rejected`: "starts or ends with a space ... look it up". `"T1"` was rejected too.
When the batch closed, the queued row was accepted and paid (I12, M1). A back office that believes the rejection gives the trade another id, and pays twice. It repeated in 3 of 3 runs. An id without a space gets `queued`.

**Cause.** `SpellingLookup::find_repeats` (`kairn-member/src/api/earlier_spelling.rs`) asked only the network. It took "not found" as final, although the row was in this node's outbox.

**Fix.** The look-up reads the outbox before its query. A row that is there, and not in the network, gets `unknown`. This also covers a date with a time.

**Rejected.** Letting the row through would submit a new padded id if the queued one were rejected just before.

**Cost.** One pass over the outbox for each part of a request that has such a spelling.

**Test.** `repeat_of_a_queued_padded_id_is_not_rejected` (kairn-member).

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The search for earlier spellings is gone, with this fix and its test. A node refuses the dates concerned; see [K36](K36-respelled-id-settles-twice.md).
