# F340: `key rotate` replaces a symbolic link, and its target keeps only the revoked key

Status: fixed

A model testing the operator's tools found it.

**Symptom.** The operator's key was on another volume, and `--key` named a symbolic link to it. `kairn key rotate` exited with 0. The link had become a regular file with the new key, and the target still held the old one, which the ledger refuses (O19).
The only valid key was thus outside the volume that protects it, and the output did not say so. Whatever creates the link again destroys that key, and nobody can replace a lost key of the operator or an issuer (K24).
It showed in 3 of 3 runs of the test, and the control, which names the target, passed in each.

**Cause.** `RotationFiles::new` (kairn-api) derives every path from the unresolved `key_file`, and `install_candidate` renames the new key over the link. A member node's `rotate-key` uses the same type, which was not tested with a link.

**Fix.** `RotationFiles::check_key_file` refuses a link before anything is sent, on the command line and in the member node. Following the link was rejected: it would overlook the candidates and replaced keys that an earlier run left beside the link.

**Cost.** A member whose `key_file` is a link must name the target, and restart its node, before a rotation.

**Test.** `tests/regressions/standby/test_rotation_through_link.py`.
