# F305: after the restore of an old backup, the lost trades of a late member expire

Status: fixed

A model testing the fix of [F300](F300-earlier-rules-procedure-expires-lost-trades.md) found it. That fix is incomplete. It is no regression.

**Symptom.** A backup of rules 5 was restored a week later. The operator resumed before the members had done step 6, as the loss runbook allows: "The operator need not wait for every member before step 9".
At step 6, a trade that had settled after the backup was rejected with `trade_date is outside the retention window`, so it cannot settle again under its date (O10, B2). Both parties must submit it, so one late member is enough.
It showed in 2 of 2 runs, and with the program from before the fix. The control, with step 6 before the resume, passed 3 of 3 times.

With the defaults, the ledger's clock gains a day in four minutes, so the dates expire within 24 minutes of the resume. A trade that was dated before the backup needs a correspondingly less old backup.

**Cause.** F300's fix raises `retention_days` only in "A ledger with earlier rules" (`docs/backup.md`). After step 9, each `Freeze` raises the retention floor under any rules (`Pipeline::advance_clock`), and nothing waits for the members that are still recovering.

**Fix.** Step 9 of the loss runbook raises `retention_days` under any rules, and the page names the remedy. The program is unchanged, so an operator who skips the step still gets the rejection.

**Test.** `tests/regressions/backup/test_late_member_after_old_backup.py`, which fails without that step.
