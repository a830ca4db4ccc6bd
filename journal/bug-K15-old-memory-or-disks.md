# K15: a replica on an old memory image, or a majority on old disks, can lose an acknowledged trade

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** A process that is resumed from a snapshot of its virtual machine skips the rejoin, and has forgotten its later votes and entries. If every holder of an entry returns
with an old disk, the network continues without that entry.

**Cause.** In both cases no running replica has any trace of the entry.

**Why it is open.** With old disks on every holder the entry no longer exists, so no fix is possible; a member node that had the acknowledgement stops. A resumed process
cannot know that it was resumed. Its peers narrow that case by what they remember of it ([rejoin](rejoin.md)), but a peer that never saw its later state cannot.

**Test.** `test_trade_survives_old_disks_of_all_replicas` in `tests/known_issues`, which is expected to fail. The memory image has no test.
