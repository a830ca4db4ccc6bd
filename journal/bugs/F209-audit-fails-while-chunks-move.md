# F209: the audit of a replica's files fails as soon as one chunk moves to the archive

Status: fixed

A model testing the audit found it, with no fault.

**Symptom.** `kairn audit --directory ARCHIVE --directory DATA`, as in `docs/audit.md`, exits with 1 on an intact history: `cannot read the history in DATA/history: 000000000132.chunk is not stored on this node`. That is the exit code of a violation or a missing batch (O21).
A running replica with an archive moves its oldest local chunk once a batch, and the audit reads the whole archive first. So every audit whose archive takes longer than one batch interval fails, and only after that work. The manual does not say to stop the replica.
It showed once unprovoked, in an audit of 1.1 s, and in 2 of 2 runs of the test. With settlement paused, it passes.

**Cause.** `audit_directories` (`kairn-audit/src/source.rs`) lists the directories once, and `read_batch` opens each chunk only at its first location. A chunk that moves between the two listings is in neither, which gives `MissingBatch`.

**Fix.** The listings give only the last batch. Each chunk is looked for in every directory, and in all of them a second time before it counts as missing.

**Test.** `audits_a_history_directory_together_with_its_archive` moves the chunks during an audit.
