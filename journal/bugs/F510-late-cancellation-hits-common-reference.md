# F510: a late sese.020 cancelled the trade whose common reference was its TxId

Status: fixed

A model that had not written the connector found it before a release.

**Symptom.** The trade with `TxId` 1001 had settled. Another was pending with `TxId` 1002 and `CmonId` 1001. A sese.020 for 1001 cancelled the second, and was reported as completed.

**Cause.** The connector forgets a `TxId` when its trade is final, and reads an unknown one as a `trade_id`.

**Fix.** An unknown `TxId` cannot name a trade that has a known one. The fallback remains for trades that were submitted in another way, and for `kairn submit`, which has no state.

**Test.** `iso20022::late_cancellation_of_a_settled_trade_cancels_no_other`.
