# F13: `cancel --file` cancelled another day's trade

Status: fixed

A model testing the clients found it. A row named yesterday's settled trade 1001, with its date, counterparty and amount. Today's trade 1001 was cancelled.

**Cause.** The node looked for an id without a date only among the pending trades. The command compared the extra columns with nothing, because a row had no terms.

**Fix.** The node also searches the retention window, and fails a row whose id exists on two dates (`api/trade_references.rs`). If the file states any term, the
command first reads the pending trades, and refuses the file if a column contradicts one. A row without a pending trade is then reported as failed, and not sent.

**Rejected.** Using a `date` column as the trade date, which guesses. Searching the node's archive, which may be pruned. A `Trade` query for each id and
date: 100,000 ids took over 60 s on a loaded machine. It remains only for replicas that do not know the new query `TradeDates`, which makes 8,192 look-ups at once.

**Cost.** Queries to the replicas for ids without a date, and one pass over the pending trades for a file with terms.

**Tests.** `an_id_without_a_date_fails_if_it_has_settled_on_another_date`, and `a_column_that_contradicts_the_pending_trade_refuses_the_file`.
