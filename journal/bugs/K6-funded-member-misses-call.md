# Funded members missed a call after silent servers or an earlier close

Status: fixed

**Found by** a model recording requests under faults.

**Symptom.** Members were excluded when both gateways and two of five replicas went silent just before a close, or when one gateway did before a close that the operator had moved forward.

**Cause.** The watch for an overdue call asked one replica, and waited 3 s for it, which exceeds the funding timeout. Before that it slept until the previous close plus one interval.

**Fix.** It asks a further replica for its status every 150 ms, takes the first that answers, and briefly avoids every replica that it ranked higher, so that its answer goes there too. Until the close it reads the schedule every 700 ms.

**Failed.** Avoiding only the overtaken replicas left 3 exclusions in 60 calls: the replica behind the silent gateway was not asked, and could be silent too.
Avoiding that one as well, for the usual 20 s, left 1 in 180, probably because the marks of earlier trials then ranked a silent replica first.

**Not covered.** The record of K6 also has exclusions under overload. Those did not reproduce on one machine, and belong with K5.

**Cost.** About 1.4 status queries a second from each member, if the interval exceeds 700 ms.

**Tests.** `member_funds_a_close_that_was_moved_forward_although_its_gateway_is_late` and `member_funds_although_its_gateways_and_any_replica_go_silent_before_the_close` in `crates/kairn-member/tests/node/gateways.rs`.
