# F181: a release at the standby strips the flag of a conflict that the cut-off node queues later

Status: fixed

A model testing the fix of [F130](F130-failback-holds-released-trade.md) found it. It is a regression of that fix.

**Symptom.** The first node was cut off. The standby took over, and a trade of the counterparty was held and released there. A back office that still used the first node then submitted other terms, and got `queued`.
When that node was back, `kairn queued` listed the row with `holds_conflicts` = false. Step 4 of the failover submitted that file, the row held nothing, and the trade settled on the counterparty's terms.
The release came before the submission, so it breaks C20 with M1. `/v1/queued` also misreports the row as one that was "submitted with `holds_conflicts=false`". It showed in 2 of 2 runs. Without the release, the trade stays held.
It needs a trade that is still pending, as in a pause, and a back office that does not repeat the row in step 3.

**Cause.** `clear_flags_of_released_trades` (`kairn-member/src/outbox/takeover.rs`) orders a row and a release by their node epochs. A cut-off node keeps queuing rows under its old epoch after the promotion.

**Fix.** The fix of F130 is undone. F130 has [another fix](F130-failback-holds-released-trade.md).

**Test.** `test_earlier_release_does_not_strip_the_flag_of_a_later_conflict`.
