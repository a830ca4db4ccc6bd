# F310: a hold file waits behind two slow downloads of the outbox

Status: open

The model that fixed [F270](F270-hold-file-waits-for-downloads.md) found it. It is what that fix left.

**Symptom.** Two clients download `GET /v1/queued` of a large outbox, and read slowly. `kairn hold --file` with a title or with terms waits for them, and fails after 30 s. A file with only ids and dates, and `kairn hold ID`, are not affected.

**Cause.** The command looks its ids up in the whole outbox, and that route has two permits, because each response holds the outbox in memory.

**Why it is open.** More permits only move the limit. The fix is a route that looks up queued trades by id, which was not built.

**Test.** `tests/known_issues/test_hold_file_beside_outbox_downloads.py`.
