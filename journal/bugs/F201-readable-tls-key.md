# F201: a TLS key that all users can read is accepted

Status: fixed

**Found by** a model testing the member node.

**How it showed.** A node served its API with a `tls.key_file` of mode 0644, although "a key file that all users can read is refused" (S9). Any local user could then pose as the node, and collect its token.

**Cause.** `load_acceptor` (kairn-http) opened the file itself, and not through `load_secret`.

**Fix.** It makes the same check of the mode, for the member API, the console and a gateway's monitoring.

**Cost.** Such a node does not start until the mode is corrected. The changelog has the step.

**Test.** `tls_key_that_all_users_can_read_is_refused` (kairn-http).
