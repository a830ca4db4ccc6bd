# F370: going back to 0.6.0 with a reduced active set

Status: open

**Found by** [reading the code](../active-set-check.md), as counterexamples 3 and 4. Neither was run.

**Cause.** Release 0.6.0 does not know the active set. A replica whose log ends with a reduced set refuses the vote requests of 0.6.0, which can block an election until that replica is upgraded again.
As leader, 0.6.0 restores all voters with one entry, which the three active replicas need not all store.

**Why it is open.** The code at fault is released. A full fix must keep 0.6.0 from starting on a log that ends with a reduced set. `docs/upgrades.md` allows going back only one replica at a time, while every replica serves.
