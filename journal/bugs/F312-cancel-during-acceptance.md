# F312: a listed cancellation reports thousands of queued trades as absent if they are accepted during the request

Status: fixed

A model testing the fix of [F301](F301-queued-trade-reported-absent.md) found it. That fix is incomplete, and this is no regression. Minor. It needs no fault.

**Symptom.** Outside a pause, 100,000 trades were queued behind full batches. A cancellation that listed them all reported "the member has no such pending trade" for 4,096 to 12,288 of them.
Those were pending, with no cancellation, so they can settle. The others were cancelled, or "still queued". A back office that repeats only the latter leaves these to settle (I19).
It showed in 4 of 10 requests, with and without dates, at batches of 500 ms on a loaded machine, and never in a pause.
One trade suffices if its submission, and then a listed cancellation, wait in the node during an outage: that showed in 6 of 24 attempts.

**Cause.** `select_listed_trades` (`kairn-member/src/api/trade_references.rs`) read the outbox last, in `find_queued_indexes`. A row is in neither list if it is accepted after the books' cursor and before that look-up.
The journal of F301 calls this a moment, but it includes the books' lag, the scan, and for ids without dates the search in the network: 1 to 3 s here. A whole group is accepted at once.

**Fix.** Each listed instruction looks for its unknown ids in the outbox first, then waits for the books to show every accepted trade, and then scans them. A trade that was accepted meanwhile gets the instruction,
and one that the books still lack is "still queued". For a single command, `find_trade` takes that reason from its own look-up in the outbox, which precedes its queries. `GET /v1/trade` therefore gives it too, still with 404.

**Cost.** A listed cancellation scans the books once more. If it lists an id that is not pending, it waits for the books as a hold does, and gets 503 without any effect if they stay behind.

**Test.** `test_cancellation_reports_no_submitted_trade_as_absent`, a race that fails only without the fix.
