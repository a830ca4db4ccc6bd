# K28: a slow follower delays finality

Status: open

**Found by** a model measuring release 0.5.0 or 0.4.0.

**How it showed.** Finality rose to 830 ms with one slow follower, on release 0.4.0. See [hedging](hedging.md).

**Cause.** Not isolated.

**Why it is open.** No fix has been tried yet. No trade is lost or settled wrongly.

**Test.** None yet: it has shown only on saturated or separate machines.
