# K28: a slow follower delays finality

Status: open

**Found by** a model measuring release 0.4.0.

**How it showed.** Finality rose to 830 ms with one slow follower. See [hedging](../hedging.md).

**Cause.** The batch waits for every member's answer, and a member that reads its events from the slow follower gets its call late. It leaves only when the call is overdue, 400 ms or more after the close.
In virtual time, a follower whose `Settlement` is 400 ms late makes the batch final after 440 ms.

**Why it is open.** Behind a gateway it is [fixed](../hedged-pages.md). For a member that reads from a replica directly, the delay is bounded, and nobody is excluded: the funding timeout starts only once that follower has published the calls, or has stopped serving. To leave sooner, every member would ask a second
replica during each close, when the replicas are busiest. That trade-off was not measured. The 55 to 75 ms after the loss of two followers were not examined.

**Test.** `slow_follower_does_not_delay_finality` is expected to fail.
