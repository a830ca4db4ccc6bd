# Statements of the manual that disagreed

A model listed 19 pairs in the documents of 0.5.0. Where the system broke the stronger statement, that was a bug. Otherwise the wording was made exact.

| | subject | verdict |
|---|---|---|
| Y1, Y2 | Trust in a gateway, and `verify_all_signatures` | Bug K1. Every replica now verifies every signature. Collusion with the leader needs rules 5. |
| Y3 | Every covered trade settles | Wording. Liveness is unchanged: it concerns cover, and settlement.md lists the trades that a hold, a cancellation, a missing match or a suspension keeps out. The runbook links to the limit of a restart, which is the open K7. |
| Y4 | A member notices every loss | Bugs K31, F78, F133 and F165, all fixed. |
| Y5 | A settled batch is never reversed | Wording. That holds for a default, and for any failure that loses no data. |
| Y6 | Rejected means that nothing changed | Bug K3 for a repeat, fixed. The rest was wording: a conflict's hold, a used key and bound references are named. |
| Y7 | When a carried trade counts and settles | Bugs F43 and F134, fixed. The rest was wording: only a batch that carries the backlog. |
| Y8 | Which batch records a cancellation | Wording. The trade cannot settle from the cancellation on. |
| Y9 | When funding closes | Wording. The overview links to the two conditions. |
| Y10 | Worst-case cover and unmatched trades | Bug F123, fixed. |
| Y11 | The books record only what is certified | Wording. That holds for settlements. |
| Y12 | A replica catches up before it votes | Wording. It has the log first, and copies the history afterwards. |
| Y13 | Reads without a majority | Bug K20, fixed. Only `status` is one replica's own view. |
| Y14 | The daily limit under wrong clocks | Wording. The node authorises no cash for a date that its own clock does not confirm. |
| Y15 | Repeating a bulk cancellation | Bug F17 for automatic repeats, fixed. The rest was wording: a repeat with `--counterparty` includes newer trades. |
| Y16 | The exit code of a removal that times out | Bug F16. It is now 3, because the removal may have applied. |
| Y17 | Format 1 needs no conversion | Wording. That holds for a replica's files, and going back has further conditions. |
| Y18 | What the quotas count | Bug F38. Under rules 5 both count unsettled trades. |
| Y19 | Amounts of 0 | Wording. The command line refuses them, and the ledger accepts them. |
