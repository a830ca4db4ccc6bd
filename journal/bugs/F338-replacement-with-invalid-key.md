# F338: `replace-replica` with an unusable key removes the old replica, and advises a repeat that cannot succeed

Status: fixed

A model testing the operator's tools found it.

**Symptom.** `kairn operator replace-replica 3 --id 4 --public-key KEY` got a key with one mistyped digit. It removed the running replica 3, whose id cannot be used again, and exited with 3:
`the outcome is unknown (to finish safely, repeat the command with the same arguments): replica 3 was removed; repeat this command to finish: rejected: ... is not a valid Ed25519 public key`.
That rejection is final, so a repeat with the same arguments cannot succeed (I1, I3). The network runs on two replicas until the operator corrects the key. A key that an auditor has gave the same result.
Nothing is lost, and a repeat with a correct key finishes the replacement. It showed in 3 of 3 runs of the test, and the control passed in each.

**Cause.** `replace_replica` (`kairn/src/commands/operator/replicas.rs`) compares the new key only with those of the current replicas before it sends `RemoveReplica`. The parser of `--public-key` does not call `PublicKey::is_valid`.
The error of `AddReplica` gets the same context whether it is a timeout or a rejection.

**Fix.** `replace_replica` checks the key before the removal. If the ledger still rejects the addition, as for an auditor's key, the command exits with 1, and says that the old replica was removed and what to correct. No query lists every registered key, so that case cannot be refused earlier.

**Test.** `tests/regressions/consensus/test_replacement_with_rejected_key.py`.
