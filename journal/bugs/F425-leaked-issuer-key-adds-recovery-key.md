# F425: a leaked key of an issuer can register a recovery key that outlasts the rotation

Status: open; the runbook detects it

A model testing the issuers' recovery keys found it. It needs a leaked key of an issuer that has no recovery key, as after `kairn init` or an upgrade.

**Symptom.** A copy of the central bank's key ran `kairn key add-recovery`. The owner then ran `kairn key rotate`, as the runbook said, and it succeeded. `kairn key recover` with the other recovery key
replaced the owner's new key, and that key deposited cash. The audit passed. With a recovery key registered beforehand, the first step is rejected.

**Cause.** The first `AddRecoveryKey` counts, and `RotateKey` leaves it valid. No query shows an issuer its recovery key. Such a copy could always rotate the key itself, but the owner notices that at once.

**Why it is open.** A rotation that removed the recovery key would let a thief remove the owner's. Closing the gap needs a recovery key in `AdmitIssuer`, as members have, and a way for existing issuers to get one.
The runbook now follows the rotation with `add-recovery`, whose rejection reveals the other key.

**Test.** `tests/known_issues/test_leaked_issuer_key.py`.
