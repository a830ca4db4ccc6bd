# F46: a past date's statement lacked its last batches, and verified

Status: fixed

Two models found it. One, testing the clients, cut a node off before midnight: its statement of that day ended at batch 7 of 58. The other, testing the member
node, removed a date's last file: the statement had 56 of 60 trades. Both came with status 200, and passed `kairn verify`.

**Cause.** The node took the last file that it had for the end of the date, and nothing in a statement said whether the date had ended.

**Fix.** A statement is complete only if its proof ends with the next batch's certificate, of a later date, and starts after a batch of another date. `is_complete` says so,
`kairn verify` checks and reports it, Python passes it on, and any other CSV starts with an `incomplete` row. The node's own clock must have passed the date too, so wrong
replica clocks do not end a date. Before it sends any header, the node refuses a date whose next batch it has settled but cannot find, and a past date that it may lack part of while it is cut off.

Before rules 5, a pause over midnight still dates the next batch yesterday (F47). Yesterday's statement is incomplete until that batch and a later one have settled.

**Rejected.** Refusing every past date that is incomplete: a pause would withhold the statement that a member needs most. Using only `pending: null` as the mark: today's
statement is incomplete, and must list its pending trades. A mark without a certificate, which anybody could change.

**Cost.** `kairn verify` of 0.5.0 refuses the new field, so upgrade it with the node. An operator who moves the schedule or the clock back into a past date still adds batches to it.

**Tests.** `only_a_whole_date_with_a_later_batch_is_complete`, `date_without_its_last_file_is_refused`, and `test_statement_of_today_is_reported_as_incomplete`.
