# F356: a retained chunk that fails its verification keeps its name until a restart

Status: open

A model running `tools/promise_check` with seed 51 found it, in one run. Only a file's name is wrong: the chunk is kept, and is never served.

**Symptom.** A replica returned with chunks that a restore had abandoned, and installed a later snapshot. One became `*.rejected`. The other stayed `*.retained`, although the log said that it is not of this history, and
`docs/storage.md` says that a local file which fails becomes `*.rejected`. A later restart, with the peer's copy present, renamed it. The check reports this as a violation of `Restore`.

**Cause.** `reject_candidate` (`kairn-storage/src/history/candidates.rs`) renames only a file in `Location::Local`. It removes a retained one from the listing, so `mark_present` does not find it when the peer's copy arrives.

**Proposed fix.** Rename a file in `Location::Retained` there too. The test passes with that change.

**Why it is open.** It was found too late for an independent test. A renamed file is no longer a candidate at the next start, so the change affects which last copies a replica can recover.

**Test.** `storage::retained_chunk_that_fails_its_verification_is_renamed`.
