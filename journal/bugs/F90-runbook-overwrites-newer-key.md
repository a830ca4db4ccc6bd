# The loss runbook overwrote the operator's newer key

Status: fixed

**Found by** a model testing the operator's tools.

**Symptom.** After a restore from before a rotation, the runbook said to move `FILE.replaced-*` to `FILE`. That destroyed the key which a newer backup needs, and nobody can replace the operator's.

**Fix.** No file is moved by hand. If the ledger does not know the key of `FILE`, `key rotate` also tries each `FILE.replaced-*`, and keeps the key of `FILE` as one of them.

**Rejected.** A second copy of each new key: whoever moves a recovery key offline would leave a valid one behind.

**Test.** `the_operator_keeps_its_key_for_a_restore_from_before_a_rotation` in `crates/kairn/tests/command_line/keys.rs`.
