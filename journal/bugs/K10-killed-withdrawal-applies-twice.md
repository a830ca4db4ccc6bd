# A killed `withdraw --json` without a key withdrew twice when repeated

Status: fixed

**Found by** a model reviewing the defaults; two others reproduced it on real processes.

**Symptom.** SIGKILL left no output, so the repeat generated a new key, and 2,000 was debited for a withdrawal of 1,000.

**Cause.** `--json` reserves both streams for the result and the error, so the generated key was not printed before the request.

**Fix.** With `--json`, the two commands that add up when repeated, `withdraw` and the raise of a standing cap, require `--idempotency-key`, as in Python. Without it they send nothing, and exit with 2.

**Rejected.** Printing the key breaks the format of `--json`. A key derived from the arguments would swallow a second, intended withdrawal of the same amount. A file of unfinished
requests needs a writable directory that `--url` does not have, and does not help a repeat from another machine.

**Cost.** A script that ran these two commands with `--json` and no key must add one.

**Test.** `a_withdrawal_that_is_repeated_after_sigkill_with_its_printed_key_applies_once` in `crates/kairn/tests/command_line/member.rs`.
