# F183: a queued padded id that the network rejects blocks both spellings

Status: fixed

A model testing the fix of [K36](K36-respelled-id-settles-twice.md) found it. That fix caused it.

**Symptom.** A node of 0.4.0 had `"T1 "` queued, and was upgraded. The network then rejected the row, because the counterparty was suspended. After the reinstatement, `"T1 "` was rejected for its space, and `"T1"`
with "already submitted ... Repeat it with those spaces". No trade exists, but a rejected row must leave its id free (C2). The refusal survived a restart. It repeated in 3 of 3 runs. An id without a space is accepted.

**Cause.** `Scanner::prepare_first_scan` (`kairn-member/src/api/padded_ids.rs`) added the outbox's ids to the stored hashes, and nothing removed one whose row was rejected or withdrawn.

**Fix.** The file keeps the outbox's ids apart, each with its spelling. A row that matches one is looked up under that spelling, and is taken if neither the outbox nor the network has it.

**Cost.** One query for each such row.

**Test.** `queued_padded_id_that_the_network_rejects_leaves_its_id_free` (kairn-member).

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The search for earlier spellings is gone, with this fix and its test. A node refuses the dates concerned; see [K36](K36-respelled-id-settles-twice.md).
