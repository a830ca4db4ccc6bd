# F207: the loss runbook drops trades that were `queued` at the announced time

Status: fixed

A model testing the loss runbook found it.

**Symptom.** A member's trade got `queued`, because its counterparty was at the pair quota. A backup was taken. The trade was then accepted and settled, and the network was restored. Every party followed every step. The trade is gone: step 3 moves the
outbox away, and step 6 has the member submit only its trades "since the announced time", which this one precedes. The member's own disk was intact, so it is not K16. It breaks M1 and O10. It showed in 2 of 2 runs, and not if the trade is accepted before the backup.
A quota, a full batch during a pause, low disk space, overload or a cut-off node keeps trades `queued` for minutes or hours, and backups run every few minutes. A trade that is still `queued` at the loss is dropped in the same way, and `kairn queued` cannot list it, because that node refuses to start.

Read in the code, and seen in the output: after a lost majority without a backup, `kairn restore --allow-lost-majority` prints no time, so step 1 ("the time that `kairn restore` printed") has none to announce. The only surviving disk can be hours older than the failure.

**Cause.** `BackupSummary::start_time_ms` bounds what was *acknowledged*. Step 6 of "After a loss of data" in `docs/backup.md` applies it to the time of a member's trades.

**Fix.** The runbook was wrong, and only it changed. Step 6 covers every trade that the member had not seen accepted by the announced time. Without a backup, step 1 announces the last settled batch's scheduled close: whatever was acknowledged before it precedes that batch's `Freeze` in the surviving log.

**Test.** `tests/regressions/backup/test_queued_before_backup.py` follows the new step 6. With the old wording's selection, it fails.
