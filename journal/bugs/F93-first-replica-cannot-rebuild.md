# F93: the first replica could not rebuild once the second had been removed

Status: fixed

A model testing the fix of F1 found it. On an empty disk, with the newest `network.toml`, the replica exited and called that file out of date.

**Cause.** The peers' certificate names the second replica, which the newest file rightly omits, and an empty log counts as a sole voter's.

**Fix.** The certificate stops only a replica that knows no peer at all. Any other waits for its peers in Rejoin.

**Cost.** None.

**Test.** `first_replica_rebuilds_after_the_second_was_replaced`.
