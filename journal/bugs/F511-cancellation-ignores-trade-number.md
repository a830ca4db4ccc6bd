# F511: a sese.020 cancelled another trade than its AcctSvcrTxId named

Status: fixed

A model that had not written the connector found it before a release.

**Symptom.** A `TxId` was used again after its first trade had settled. A sese.020 with that `TxId` and the first trade's number cancelled the second trade.

**Cause.** A known `TxId` replaced the number as the target, and nothing compared the two.

**Fix.** The number is a term that the trade must have.

**Test.** `iso20022::late_cancellation_of_a_settled_trade_cancels_no_other`.
