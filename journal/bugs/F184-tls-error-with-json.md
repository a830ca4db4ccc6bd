# F184: with `--json`, an untrusted certificate adds a log line to standard error

Status: fixed

A model testing TLS on the member API found it. It is minor.

**Symptom.** `kairn balances --url https://... --json` without `--certificate`, against a private certificate, prints `ERROR rustls_platform_verifier::verification::others: failed to verify TLS certificate` before the JSON error.
Standard error must hold only that error (I4), so a script cannot parse it. It repeated in 5 of 5 commands. With a wrong `--certificate`, there is one line.

**Cause.** `DEFAULT_FILTER` (`kairn/src/logging.rs`) passes every library's errors.

**Fix.** The default log filter turns that library off. The command's own error has the same cause.

**Test.** `test_standard_error_has_only_the_json_error`.
