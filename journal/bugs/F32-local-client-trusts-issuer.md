# With TLS, `--as` and `--config` trusted any certificate of the node's issuer

Status: fixed

**Found by** a model following up other testers' leads.

**Symptom.** With a full chain in `certificate_file`, the command sent the token to a server that had the same issuer's certificate for another name. With a certificate from
`openssl req -x509`, or only the leaf, `kairn funding stop` could not connect.

**Cause.** The client made every certificate of the file a root, and turned off the name check. That is no pin, and path validation does not accept a leaf or an authority's certificate as its own root.

**Fix.** `kairn-http/src/client_tls.rs` compares the server's certificate with the file's first one. For `--url --certificate`, a certificate that the file lists is accepted
without an issuer, if it is within its validity period and has the URL's name.

**Cost.** Between a renewal of the file and the node's restart, only `--url` connects. The error says so.

**Test.** `client_accepts_the_nodes_own_certificate_and_no_other_of_its_issuer` in `crates/kairn-member/tests/node/api.rs`.
