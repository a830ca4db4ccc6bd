# F514: a FIX cancellation applied although it named another counterparty

Status: fixed

A model that had not written the connector found it before a release.

**Symptom.** A report with the reference of a trade with one member, and the BIC of another, cancelled that trade.

**Cause.** The parties were read only for the side.

**Fix.** The counterparty is a term that the trade must have.

**Test.** `fix_connector::submitted_fix_file_applies_once_and_a_cut_one_not_at_all`.
