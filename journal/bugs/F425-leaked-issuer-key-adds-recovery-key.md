# F425: a leaked key of an issuer can register a recovery key that outlasts the rotation

Status: fixed

A model testing the issuers' recovery keys found it. It needs a leaked key of an issuer that has no recovery key, as after `kairn init` or an upgrade.

**Symptom.** A copy of the central bank's key ran `kairn key add-recovery`. The owner then ran `kairn key rotate`, as the runbook said, and it succeeded. `kairn key recover` with the other recovery key
replaced the owner's new key, and that key deposited cash. The audit passed. With a recovery key registered beforehand, the first step is rejected.

**Cause.** The first `AddRecoveryKey` counts, and `RotateKey` leaves it valid. No query shows an issuer its recovery key. Such a copy could always rotate the key itself, but the owner notices that at once.

**Fix.** The operator must first permit the key, so the registration needs both, as a member's does. A rotation that removed the recovery key was rejected: it would let a thief remove the owner's.

**Test.** `tests/regressions/interfaces/test_leaked_issuer_key.py`.
