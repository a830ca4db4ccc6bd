# F304: a backup takes its time from the clock of the machine that runs the command

Status: fixed

A model testing the operator's tools found it.

**Symptom.** The clock of the machine that takes backups was five minutes ahead, and every replica's was right. `kairn backup` gave no warning. A trade was accepted after the backup had ended, and the backup was then restored.
The summary said `holds all acknowledged before` a time 300 s after that acceptance, although the trade was lost (O1). The operator announces that time. Step 6 of the loss runbook then leaves the trade out, so it never
settles (O10), and step 1 likewise leaves out the operator's commands of those minutes, such as a suspension. It showed in 4 of 4 runs, and never with a right clock. The assumption A5 covers only the replicas' clocks, and no page
says that this machine's clock matters. A member whose own clock is behind makes the same mistake at step 6.

**Cause.** `create_backup` in `crates/kairn-replica/src/backup/create.rs` sets `start_time_ms` from `environment.get_time_ms()`, and compares it with nothing.

**Fix.** The summary's time is the lesser of the local time and the ledger's clock at the end of the backup. A restore computes it again, so that also corrects a backup by 0.5.0. It covers the second case too, because no batch freezes during the pause after a restore.

**Cost.** The printed time is up to one batch earlier, and in a pause it stays at the last close. Members then submit more trades that get `duplicate`.

**Test.** `tests/regressions/backup/test_backup_time_with_wrong_clock.py`.
