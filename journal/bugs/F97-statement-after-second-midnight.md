# F97: after an old date was removed, statements were refused from the next midnight on

Status: fixed

A model testing the fix of [F48](F48-statement-needs-other-dates.md) found it. A trade was held on the first date, whose directory was removed on the second, as the manual allows. The statement
of the third date was refused for a missing file.

**Cause.** A new date linked only the other dates' own files. The first date's file existed only as a link of the second. The same held for an opening whose backlog later dates share.

**Fix.** `write_other_dates` also takes the other dates' links as sources, and prefers an original.

**Cost.** At midnight, one more directory listing for each stored date and each date that it links to.

**Test.** `statement_survives_the_daily_removal_of_the_previous_date` spans four dates, with a shared backlog.
