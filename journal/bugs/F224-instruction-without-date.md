# F224: Python's `instruct_trades` raises after it has applied, if a date is None

Status: fixed

A model testing the Python client noted it, and a test reproduced it.

**Symptom.** A list had a trade whose date was None, and which failed. The other trades were held, and the call raised a decoding error instead of returning its report.

**Cause.** The API takes a reference without a date, and repeats it in `failures`. Python's `TradeReference` requires one.

**Fix.** The call raises `TypeError` before it sends anything.

**Test.** `test_listed_trade_without_a_date_is_refused_before_any_request`.
