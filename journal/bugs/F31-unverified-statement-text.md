# F31: Python read invented trades from a statement that had verified

Status: fixed

Two models found it, one testing the clients and one the libraries. An altered statement held a second line `"trades":[` with invented trades, inside an unknown field of a
trade, or inside a repeated key of a balance. `kairn verify` accepted it, and `iterate_statement_trades` yielded those trades. A statement without its `pending` field also
verified, with the same report.

**Cause.** `TradeView` allowed unknown fields. Balances and counterparties passed through `serde_json::Value`, which keeps the last of two equal keys. Python finds the
array by its line.

**Fix.** Every object is read directly into a type that refuses unknown and repeated fields. The key `trades` can then occur only once, and a JSON string cannot hold a line
break, so Python's line is the verified array. `pending` must be present. If it is null, as in a part of a date, the report says so, and its `pending_count` is null.
Python's report gains that field, and `gaps`, `history_epoch` and `is_start_certified`, which it had dropped.

**Rejected.** A streaming JSON parser in Python, which adds a dependency, and leaves every other reader exposed. Requiring the node's exact bytes, which refuses a reformatted file.

**Cost.** A new field of a trade needs a new Rust client. Python is protected only if it runs this release's `kairn verify`.

**Tests.** `check_unverified_fields` adds an unknown and a repeated key to every object of a statement; `test_statement_cannot_hide_a_second_array_of_trades`.
