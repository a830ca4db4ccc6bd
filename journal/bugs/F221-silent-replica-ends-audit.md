# F221: one silent replica ends a running audit, although a majority serves

Status: fixed

A model testing the audit found it.

**Symptom.** During `kairn audit`, the replica from which it was reading stopped answering (SIGSTOP; a lost machine or link looks the same). The other two kept serving. After 10 s, the audit exited with 1:
`the network is unavailable: no answer within 10s; the last error was from replica 1 ...: no response within 10000 ms`. The message is untrue, the exit code is that of a violation (O21), and an audit has no checkpoint, so hours of work start again at batch 1.
It showed in 4 of 4 runs. If that replica is killed instead, the audit changes to another and passes.

**Cause.** `Client::read_history` (`kairn-client/src/query.rs`) ignores the attempt's timeout, and waits `HISTORY_IDLE_TIMEOUT`, 10 s. That equals the default `--timeout-ms`, so `retry_read` has no time left for a second replica. By the same code, any failure of a transfer that
has run for 10 s is not retried.

**Fix.** `read_history` applies the timeout once for each replica.

**Cost.** An audit of a network that is down reports that after one timeout for each replica.

**Test.** `history_is_read_from_another_replica_after_a_silent_one` (kairn-client).
