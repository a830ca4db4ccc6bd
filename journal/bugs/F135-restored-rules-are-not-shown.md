# F135: no command shows the rules of a restored ledger

Status: fixed

A model testing the fix of [F79](F79-backup-precedes-activated-rules.md) found it. That fix is incomplete.

**Symptom.** `docs/backup.md` says that a backup "has the rules of its time, which `kairn status` shows after the restore", and step 1 has the operator announce earlier rules. After the restore of a backup of rules 4,
`kairn status`, `status --json`, `kairn restore` and `kairn backup` printed no rules, and status looked the same as for rules 5. `allow-withdrawals` succeeds under both. It repeated in 2 of 2 runs.

The operator therefore cannot choose between the two procedures (O10). The main one says that it need not wait for the members, because the ledger resets their permissions. With the backup of step 1 of
an upgrade, nothing is reset or blocked, which is the trigger of K29, K35 and F39. Those consequences were not run again.

**Cause.** `query_replicas` (`kairn/src/commands/status.rs`) reads `NetworkView`, but `NetworkStatus` and `format_status` omit its `rules_version`. `BackupSummary` has none either.

**Fix.** `status` prints the rules, and warns with `earlier_rules` while a ledger that was ever restored is paused before rules 5.

**Test.** `test_second_restore_gives_the_protections_of_rules_5`.
