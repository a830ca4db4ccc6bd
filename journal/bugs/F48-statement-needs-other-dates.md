# F48: removing an old date's files broke the next date's statement

Status: fixed

A model testing the member node found it. After yesterday's directory was removed, as the manual allowed, today's statement failed verification. If one of yesterday's trades had
settled today, the response was cut short.

**Cause.** A statement needs the batch before it, the batches of the trades that were pending at its start, and sometimes an earlier opening. It read them from other dates'
directories, and took a missing previous batch for the member's admission.

**Fix.** When a date opens, its directory gets a copy of the previous certified statement, and hard links to the other files (`archive/other_dates.rs`). The previous date gets a copy of the
next statement. If something is still missing, the request fails before its headers.

**Rejected.** Copying the earlier batches: a dealer with one held trade in each batch would copy a whole day at every midnight. Proving earlier trades without their batches:
their terms would no longer be certified. Reading them from a replica, which serves a member's trades only as a stream.

**Cost.** Two small files a day, and one link for each file with a pending trade. The space of a removed date is freed once those links go too. Directories that 0.5.0 wrote, or that opened while the
node was still rebuilding earlier ones, lack these files, and are refused if the other date is gone.

**Test.** `statement_needs_no_directory_of_another_date`.
