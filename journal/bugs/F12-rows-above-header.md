# F12: data rows above the header were skipped

Status: fixed

Two models testing the clients found it. After a sheet was sorted with its header, `hold --file` held one of three trades and exited with 0. `replay` and
`simulate` lost balances, events and trades.

**Cause.** Every row above the header was a title. Only the command line's own reader looked for data there, and only for an ISIN or a BIC.

**Fix.** `kairn-table` makes that check for every file, and each caller must say how else its rows look. Any title is also a valid trade id. A list of ids is
therefore refused if a title is one word with a digit, or if the node knows a trade with that id. The same look-up covers the id `SUM`, which passed as a row of totals.

The same silence was in three other places of a scenario, which are now refused: `Events.csv`, a dangling link `events.csv`, and a `revoke` with an amount.

**Rejected.** Refusing every title in a list of ids, which would refuse ordinary exports. Taking text with a space for a title, since an id may have one.

**Cost.** One look-up for each title row of a list of ids. An id above the header that has a space or no digit, and names no trade, still passes as a title.

**Tests.** `an_id_is_never_skipped_as_a_title_or_a_total`, and `malformed_file_is_refused_with_its_name_line_and_cause`.
