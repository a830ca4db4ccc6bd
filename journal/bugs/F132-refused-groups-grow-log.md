# F132: refused groups make the log grow during a pause

Status: fixed

A model testing recovery noted it, and a test reproduced it.

**Symptom.** A member whose trades are `queued` behind a full batch or a quota adds a log entry about every second, of up to 4,096 rows. No batch settles in a pause, so no snapshot lets the replicas purge the log.
`min_free_disk_bytes` ends the growth, because the intake then refuses these groups.

**Cause.** Only the ledger knows that a group has no room, so each attempt is logged. The client's back-off is at most 800 ms.

**Fix.** While the network is paused, the node sends such a group again once a minute, or when the parameters, the settled batch or its number of pending trades change (`outbox/pause.rs`).
It asks for the pause twice a second, and each answer defers the client's retries for only 2 s, so a failed query restores the usual back-off.

**Rejected.** A longer back-off at all times would delay every trade behind an ordinary full batch. No retry at all would miss a change such as the counterparty's suspension.

**Cost.** Up to two queries every 500 ms while a group lacks room. The log still grows by one or two entries a minute for each refused group.

**Test.** `refused_group_does_not_grow_the_log_during_a_pause`, which had 22 entries in 20 s without the fix.
