# K8: readmission is slow when many members have no cover

Status: open

**Found by** the mixed workload on 1,000 machines, in which readmission took 21 s and the run did not finish.

**Cause.** A member that is authorised but has almost no cover goes short again after each trade that it drops. [readmission.md](../readmission.md#members-without-cover) has the limits that cut
this to 1 to 4 s in a micro-benchmark. That still reads each trade 2 to 7 times on one thread, and settles 1.8% less value if the dealer has no cover.

**Not attempted,** since it loses no data and the run needs 1,000 machines. With a backlog, the search of [F43](F43-carried-chain-never-settles.md) makes such a close about twice as long.

**Test.** `members_without_cover_cost_at_most_two_visits_per_trade` (kairn-netting) is expected to fail. Two visits is a target, not a promise.
