# F294: `kairn backup` fails at once during an election

Status: fixed

A model fixing another bug saw it once, in a test that began a backup during a leadership transfer.

**Symptom.** Backups ran in a loop while the leader was stopped or killed ten times. 5 of 111 failed, with causes such as `no leader is known` from each replica. The earlier backup stayed intact.

**Cause.** `copy_from_any_replica` (`kairn/src/commands/backup.rs`) asked each replica once. The first request of a copy needs a read index, so an election fails it on all of them within milliseconds.

**Fix.** The command keeps asking the replicas that were unavailable for that first request, for up to `--timeout-ms`. No other failure is retried. In the same loop, 0 of 96 failed.

**Cost.** If one replica is down and the others fail for another reason, the error comes up to 10 s later.

**Test.** `test_backup_waits_for_a_leader`.
