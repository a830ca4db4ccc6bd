# F331: one queued row with an invalid amount blocks the export of the outbox

Status: fixed

A model testing the failover procedure found it. It is minor.

**Symptom.** During an outage, a request had a valid row and one with the amount 0, which `kairn submit` and the HTTP API both pass on. Both were `queued`.
`list_queued_trades()` then raised `msgspec.ValidationError`, which is no `KairnError` (I24), so a Python back office cannot list any trade for step 4 of a failover (M9).
With an amount of 2^63, which only the HTTP API passes on, `kairn submit` also refuses the whole file that `kairn queued` wrote, and names the line. Both showed in 2 of 2 runs, and not with a valid amount.

**Cause.** `resolve_terms` (`kairn-member/src/api/submission.rs`) leaves the range of `quantity` and `amount` to the ledger, so such a row enters the outbox. `list_queued_trades` decodes each row as a `Trade`, whose `__post_init__` refuses it.

**Fix.** Python decodes the queued rows without the range check, so it lists what the node lists. Submitting such a row again gives `rejected`. Omitting the rows was rejected, because the back office would never learn their outcome.
`kairn submit` still refuses a file with an amount above 2^63 - 1: it names the line, and sends nothing, as for any invalid file.

**Test.** `tests/regressions/outbox/test_invalid_queued_amount.py`.
