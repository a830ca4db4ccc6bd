# K14: acknowledgements stall on separate machines

Status: open

**Found by** a model measuring release 0.5.0 or 0.4.0.

**How it showed.** Light members waited 25 s under overload, 2,048 members on 1-core replicas 10 s, and all members 31 s after a power loss. A replica that was still replaying won an election. See [performance](../docs/performance.md).

**Cause.** Several, and none was isolated.

**Why it is open.** No fix has been tried yet. No trade is lost or settled wrongly.

**Test.** None yet: it has shown only on saturated or separate machines.
