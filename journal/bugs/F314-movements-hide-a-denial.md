# F314: while a replica is down, `kairn movements` reports a denied key as an unavailable network

Status: fixed

A model testing the fix of [F295](F295-movements-need-a-second-attempt.md) found it. It is a minor regression of that fix.

**Symptom.** One replica of three was down, and `kairn movements` ran with a member's key. After 10 s it printed `the network is unavailable: replica 3 at ADDRESS: Connection refused`, although a majority served and had denied the key.
The program from before the fix prints `permission denied: member 0 is not an issuer or an auditor` within 0.1 s. It showed in 5 of 5 calls. With all replicas running, the error is right.

**Cause.** `read_two_pages` (`kairn/src/commands/issuer.rs`) uses `select_ok`, which returns the last error. The read of the stopped replica now retries until the timeout, so its error is always the last.

**Fix.** `read_two_pages` keeps every error, and reports a refusal before an unavailable replica.

**Cost.** With a replica down, the refusal still comes only after the timeout.

**Test.** `tests/regressions/interfaces/test_movements_hide_a_denial.py`.
