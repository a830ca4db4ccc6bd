# F266: a TLS key file with text that is not UTF-8 stops an upgraded node

Status: fixed

A model testing upgrades found it. It is very minor, and the fix of F201 caused it.

**Symptom.** A `tls.key_file` of mode 0600 has a Latin-1 `friendlyName` before its PEM block. Release 0.5.0 starts with it. This release exits with `stream did not contain valid UTF-8`, and the changelog has no such step.
It showed for a member node, a replica and a gateway, and not with the same text in UTF-8.

**Cause.** `load_acceptor` (`kairn-http/src/server.rs`) reads the key with `load_secret`, which uses `read_to_string`.

**Fix.** The mode is checked by itself, and the PEM reader gets the file's bytes as before.

**Test.** `tls_key_that_all_users_can_read_is_refused` (kairn-http) has such a key.
