# F86: a stall of the leader used up the funding timeout

Status: fixed

A model acting as a tester found it. With one replica, or long election timeouts, the leader stopped for 3 s, and then closed funding ahead of an answer that waited in its socket.

**Cause.** The timeout counted monotonic time in which the leader did not run.

**Fix.** The leader polls its timers every 20 ms during funding. Whatever a gap has beyond 100 ms is taken out of the timeout. Every poll still counts, so a starved leader closes in the end.

**Rejected.** Restarting the timeout at each stall, which an overloaded leader would do without end.

**Cost.** With a member that does not answer, funding closes later by the leader's stalls.

**Test.** `stall_of_the_leader_does_not_use_up_the_funding_timeout`.
