# K5: a funded member is excluded under overload

Status: open

**Found by** a model measuring release 0.5.0 or 0.4.0.

**How it showed.** One of three runs of `kairn bench --gateways 4 --rate 1500000 --batches 4` on 32 saturated cores excluded a funded member. Its trades settled later.

**Cause.** Unknown. F86 is one way in which a stall used up the funding timeout.

**Why it is open.** No fix has been tried yet. No trade is lost or settled wrongly.

**Test.** None yet: it has shown only on saturated or separate machines.
