# `key rotate` reported success before its rename was durable

Status: fixed

**Found by** a model checking library assumptions.

**Symptom.** After exit code 0 and a power loss, `key.pem` held the revoked key again.

**Cause.** The command did not sync the directory. The member node had its own copy of this step, which did.

**Fix.** Both use `RotationFiles::install_candidate`, as does `key recover`.

**Cost.** One sync.

**Test.** `installed_key_survives_a_power_loss` in `crates/kairn-api/src/key_rotation.rs`.
