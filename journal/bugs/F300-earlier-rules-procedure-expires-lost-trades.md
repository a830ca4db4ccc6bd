# F300: the procedure for earlier rules lets the lost trades of an old backup expire

Status: fixed

A model testing the operator's tools found it. The procedure that fixed [F136](F136-earlier-rules-runbook-cannot-be-followed.md) causes it.

**Symptom.** A backup of rules 4, such as the one from step 1 of an upgrade, was restored a week later, and the operator followed "A ledger with earlier rules". At step 6 of the loss runbook, a trade that had settled
after the backup was rejected with `trade_date is outside the retention window`, and so cannot settle again under its date (O10, B2). With a backup of rules 5 and the same age, it is accepted. It showed in 2 of 2 runs.
In the first, with a backup of the real 0.5.0 that was eleven days old, 750 of 1,500 lost trades were rejected.

It needs a backup that is older than `retention_days`, and enough batches between steps 2 and 3 for the ledger's clock to catch up. With the defaults, that clock gains a day in four minutes, so 24 minutes are enough.
The test raises `max_clock_step_ms` to shorten that. A lost trade that was dated before the backup expires sooner.

**Cause.** Step 2 of that procedure in `docs/backup.md` resumes settlement before the members have submitted their lost trades. Each `Freeze` moves the clock towards the present and raises the retention floor
(`Pipeline::advance_clock`). The second backup keeps that floor. Under rules 5, no batch freezes before step 9.

**Fix.** The procedure raises `retention_days` by the backup's age before it resumes, and sets it back at its end. The program is unchanged: an operator who skips that step still gets the rejection, which names the retention window.

**Cost.** The trade-id index keeps that many more dates meanwhile.

**Test.** `tests/regressions/backup/test_old_backup_with_earlier_rules.py`, which fails without that step.
