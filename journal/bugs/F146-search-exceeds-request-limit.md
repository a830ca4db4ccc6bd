# F146: the search for trades without a date exceeded a replica's request limit

Status: fixed

A model measuring look-ups for [K36](K36-respelled-id-settles-twice.md) found it: a replica refused a `TradeDates` query with `the request exceeds 16384 bytes`.

**Cause.** A bulk instruction put up to 8,192 look-ups into one query, which is 1,170 ids for seven dates. With ids of 14 or more characters that is too large. The node took the refusal for a replica of 0.5.0,
and sent one query for each id and date. The results were right, but a long list can reach the search's timeout that way.

**Fix.** A query has at most 256 ids.

**Test.** `search_for_the_longest_ids_fits_a_read_request`.
