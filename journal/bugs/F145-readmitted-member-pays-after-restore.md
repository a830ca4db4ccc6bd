# F145: a member that was admitted after the backup pays after the restore, although it had stopped funding

Status: fixed

A model testing the ledger's rules 5 found it, and one testing the loss runbook found it again as F150. It is a gap in the fix of [K29](K29-cancelled-or-untrusted-trade-settles.md).

**Symptom.** A member was admitted after the backup, and confirmed `funding stop`, so its purchase rolled. After the restore, the operator repeated `admit-member` (step 1). The member followed the runbook, and left out step 8,
which says to resume funding "unless it had stopped funding". Its node answered the first call, and it paid.
It breaks M4, and "A member that has not done step 8 pays and delivers nothing" in `docs/backup.md`. By the same cause, a held trade of such a member should settle if the operator resumes between its steps 6 and 7 (not run).
It showed in 2 of 2 runs, and not if the admission precedes the backup.

**Cause.** `AdmittedBody::BeginEpoch` (`kairn-ledger/src/settlement/mod.rs`) turns off the switch only of the members that exist then. `Effect::AdmitMembers` starts a member with its switch on, also during the recovery. No step of the runbook repeats a stop.

**Fix.** Under rules 5, a member that is admitted in the pause after a loss starts like the others: its switch is off, it gets `PermissionsReset`, and its trades need a match until it resumes funding. The auditor mirrors that.

**Cost.** A member that is really new must also run `kairn funding resume`. One that is admitted again only after the resumption starts with its switch on.

**Test.** `test_member_admitted_after_the_backup_pays_nothing_until_it_resumes_funding`.
