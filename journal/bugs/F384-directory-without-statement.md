# F384: a member's directory from 0.6.0 is refused until it has a statement

Status: fixed

A model testing the upgrade from 0.6.0 found it. No release has it.

**Symptom.** A network began under rules 3, and activated rules 5. During a pause, a new member ran 0.6.0, and then upgraded. Its node exited with "data_directory was last used before rules 5". On a network that began under rules 5, it started.
By the code, the same holds for a node that is stopped early in a rebuild.

**Cause.** `check_directory_age` (`kairn-member/src/legacy/directory.rs`) took only a stored statement of rules 5 as proof that 0.6.0 had used the directory.

**Fix.** The check looks for what this release would misread: a checkpoint of format 1, or one of the three files that the conversion removes last. Every other directory opens,
also one of 0.5.0, which 0.6.0 read without a conversion. Without a checkpoint, 0.6.0 also ignored the outbox's idempotency keys, and read them from the stream. The marker file `converted` is gone.

| rejected option | why |
|---|---|
| Also accept a directory without a statement | A node that stopped early in a rebuild has statements, but only of earlier rules. |
| Take `node-id` or `last-run` as proof of 0.6.0 | A standby writes neither. On a copy of a directory of 0.5.0, it cannot be told from that release. |

**Test.** `tests/regressions/backup/test_upgraded_early_network.py`, and `format_fixtures.rs` for directories of 0.1.0 and 0.5.0 and a partly converted one.
