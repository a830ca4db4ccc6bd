# F140: wrong reads once an earlier date's directory is gone

Status: fixed

A model testing the fixes of F46 and F48 found it. Both cases showed in every run.

**Symptom.** Yesterday's directory under `statements/` was removed, as `docs/member-api.md` allows.

1. A trade that had been held since yesterday settled today. `/v1/final-trades`, and so the member's page, silently omitted it. `/v1/trade` and `wait_for_settlement` gave no terms. Today's directory has them.
2. Yesterday's statement got 404, "the member has no settled batch in this range". Python raises `NotFoundError`, "no batch closed on that date". A back office cannot tell a lost directory from a day without settlement,
   whereas one missing file gives an error that names the remedy (M15, I22).

**Cause.** Only `list_runs` (`kairn-member/src/statement/build.rs`) calls `add_linked_files`, so `ArchiveReader::find_trade` and `list_newest_trades` do not see `earlier/`, and skip what they cannot read.
`list_runs` takes a date without a directory for one without batches.

**Fix.** Both readers also use the links of the final batch's date. A date without a directory gets 404 only if it is before the genesis or after the last settled batch, or if the next stored date shows that
its preceding batch is earlier, or that it has the member's first batch. Otherwise the error says that the directory is missing.

**Limit.** A trade whose final batch's date was removed too has no terms, as the API's schema says.

**Tests.** `trade_of_a_removed_date_that_settled_later_is_listed_with_its_terms` and `removed_date_is_told_from_a_date_without_batches` (kairn-member).
