# K9: a starved replica exceeds its memory

Status: open

**Found by** a model measuring release 0.5.0 or 0.4.0.

**How it showed.** Starved 1-core replicas took up to 3.6 GiB, against a limit of 3. See [flow control](flow-control.md).

**Cause.** Unknown.

**Why it is open.** No fix has been tried yet. No trade is lost or settled wrongly.

**Test.** None yet: it has shown only on saturated or separate machines.
