# F428: a replaced node reported a stop of funding as stored by both nodes, and the other paid

Status: fixed

A model testing the automatic takeover found it before a release.

**Symptom.** The first node could reach its peer but no replica, and had missed the takeover. The second node took a stop of funding, and then a resumption. A stop at the first node
then got `This node and its peer have stored it, and answer no further funding call`. The second node funded the next trade.

**Cause.** The link had copied the second node's stop to the first, whose books never showed the resumption. That stop's version exceeded each of the first node's epoch, and the peer confirmed it at every exchange.
The answer described the highest version, and not the request's.

**Fix.** A node that holds a stop of a later epoch than its own answers that the stop is not in effect.

**Test.** `tests/regressions/standby/test_takeover.py`.
