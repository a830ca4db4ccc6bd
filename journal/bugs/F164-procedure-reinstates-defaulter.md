# F164: the procedure for earlier rules reinstates a member in default

Status: fixed

A model testing the fix of [F136](F136-earlier-rules-runbook-cannot-be-followed.md) found it. That fix caused it.

**Symptom.** A member with a pending purchase was suspended before a backup of rules 4. After the restore, the operator followed "A ledger with earlier rules": it suspended "every member", and later reinstated "the members of step 1".
No step suspends the defaulter again, because the operator repeats only its commands after the backup. The defaulter followed the runbook, and its purchase settled.
It breaks C23 and O3. It showed in 2 of 2 runs, and not with a backup of rules 5.

**Cause.** Steps 1 and 4 in `docs/backup.md`. `operator suspend` prints the same for a member that is suspended already, and after step 1 no command shows who was.

**Fix.** Step 1 suspends only the members that `kairn directory members` does not show as suspended, and step 4 reinstates that list. Only the manual changed.

**Test.** `test_second_restore_gives_the_protections_of_rules_5` takes its members from that command, and has a third that the backup had suspended.
