# F386: an earlier release or cancellation overrides a row that a starting node took

Status: fixed

A model found it by reading the outbox of rules 6, and reproduced it on real processes. No release had it.

**Symptom.** A node restarted in an orderly way during an outage. The back office took a token for a release, and then submitted a conflicting or held row, which was `queued`. After the outage the delayed release got 200 and lifted
the later hold, so the disputed trade could settle. A delayed cancellation likewise cancelled a trade that was submitted after it. With the tokens in the other order, the result was right.

**Cause.** A row from before the claim got the version (epoch, 0). After an orderly stop the tokens from before the claim stay valid, and get (epoch, position), which is higher.

**Fix.** Such a row keeps its position, and the claim adds only the epoch. A row that an earlier process stored without an epoch still gets position 0, because every token of this process follows it.

**Tests.** `tests/regressions/standby/test_order_before_claim.py`.
