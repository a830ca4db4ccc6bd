# F333: the Python client sends a trade id of type `bytes` in Base64

Status: fixed

A model testing the Python client found it. It is minor, because it needs a caller that ignores the type annotation, such as one whose database driver returns a column as `bytes`.

**Symptom.** `submit_trade(Trade(trade_id=b"T1", ...))` is answered `accepted`, under the id `VDE=`. The counterparty's submission of `T1` is then accepted as a second trade, and under trusted agreements both settle (B3).
`get_trade(b"T1")` looks up `T1` instead, because a query is encoded differently. It showed in 2 of 2 runs, and not with `"T1"`.

**Cause.** `Trade.__post_init__` (`clients/python/src/kairn/models.py`) checks the types of the date, the quantity and the amount, but not of the id. `msgspec` encodes `bytes` in Base64, which is a valid id.

**Fix.** `check_trade_id` raises `TypeError` for `bytes`, `bytearray` and `memoryview`, in a `Trade` and in every instruction. A `UUID` is still sent as its text.

**Test.** `test_malformed_trade_is_refused_at_construction` and `test_binary_trade_id_is_never_sent_in_base64` (Python client).
