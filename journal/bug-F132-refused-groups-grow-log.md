# F132: refused groups make the log grow during a pause

Status: open

A model testing recovery noted it, and a test reproduced it.

**Symptom.** A member whose trades are `queued` behind a full batch or a quota adds a log entry about every second, of up to 4,096 rows. No batch settles in a pause, so no snapshot lets the replicas purge the log.
`min_free_disk_bytes` ends the growth, because the intake then refuses these groups.

**Cause.** Only the ledger knows that a group has no room, so each attempt is logged. The client's back-off is at most 800 ms.

**Proposed fix.** While the network is paused, the node sends a refused group again only after the parameters or the pause have changed. A longer back-off alone would delay every trade behind an ordinary full batch. It was not built.

**Test.** `refused_group_does_not_grow_the_log_during_a_pause` is expected to fail.
