# F139: continuing from `resume_cursor` after a restore loses surviving events

Status: fixed

A model testing the event stream found it.

**Symptom.** A back office had read one page with a deposit from before the backup, and one from after it. After the restore it got `CursorAbandonedError`. It reversed that page, and continued from `resume_cursor`,
as `docs/python.md`, the exception's docstring and the message of the 410 say. Its records then lacked the surviving deposit for good, and so every other event of that page, `settled` ones included.
Keeping the page would have kept the abandoned deposit. I20 promises that each event is processed exactly once. It showed in every run, and needs only a page that spans the fork, as that of any client that polls or catches up.
The procedure of `docs/member-api.md` gives the right result.

**Cause.** Those three texts say to reverse "the events after" the cursor, but an event has no cursor. `ApiError::cursor_abandoned` (`kairn-member/src/api/error.rs`) ends with "continue with after={cursor}",
which is also all that a user of `kairn events` sees. Only `docs/member-api.md` says to reverse whole pages, and to continue from the last cursor that remains.

**Fix.** The three texts now use that wording.

**Test.** `resumes_at_the_earliest_fork_after_the_cursors_epoch` (kairn-member) checks the message.
