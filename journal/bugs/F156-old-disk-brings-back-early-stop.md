# F156: an old disk brings back a funding stop that the standby has lifted

Status: fixed

A model testing the fix of [F112](F112-early-stop-on-old-disk.md) found it. That fix caused it. Its journal file names the case as a limit, but `docs/member.md` and the README do not.

**Symptom.** A node took `funding stop` while it waited for the cluster, and crashed. Its directory was copied then. The member promoted its standby, repeated the stop there as documented,
resumed funding, and failed back. When the first node later started on the copy, it stopped funding in the ledger, and the next trade stayed pending. Nothing is paid wrongly.
That breaks M5 ("an old disk never brings back a lifted stop") and M14. It showed in every run. The test passes without the first `funding stop`, and with a build from before the fix.

**Cause.** `EarlyStop::transfer_stop` (`funding/early_stop.rs`) applies each stop id that the ledger lacks as a request key. A node that starts as superseded or standby removes the file
without recording the ids, so every copy of the file stays valid without a time limit.

**Fix.** A node that starts inactive moves the ids to `funding-stop-discarded`. When it becomes active, it sends an empty instruction with each id's key, and then removes that file. A promotion answers only after that.

**Rejected.** Applying the stop at the promotion brings back the lifted stop. A new node id after a discarded stop would make every old copy start as superseded.

**Limit.** If the directory with the stop never starts and becomes active again, nothing records the key, so a copy of it that starts as active applies the stop once. That pays nothing.
The ledger cannot know such a stop, and dropping it would bring back F112. `docs/member.md` states it.

**Test.** `tests/regressions/funding/test_lifted_early_stop.py`.
