# F384: a member's directory from 0.6.0 is refused until it has a statement

Status: open

A model testing the upgrade from 0.6.0 found it. The directory is unchanged, and the error names a step that works once batches settle.

**Symptom.** A network began under rules 3, and activated rules 5. During a pause, a new member ran 0.6.0, and then upgraded. Its node exited with "data_directory was last used before rules 5". On a network that began under rules 5, it started.
By the code, the same holds for a node that is stopped early in a rebuild.

**Cause.** `check_directory_age` (`kairn-member/src/legacy/directory.rs`) takes only a stored statement of rules 5 as proof that 0.6.0 has used the directory.

**Proposed fix.** Also accept a directory that has no statement, and no file or outbox record of format 1.

**Why it is open.** The period is short, and a wrong acceptance could drop the idempotency keys of format 1.

**Test.** `tests/known_issues/test_upgraded_early_network.py`.
