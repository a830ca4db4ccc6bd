# F188: running members discard the only replica's announced address, and never follow its move

Status: fixed

A model testing the fix of [F148](F148-stale-ledger-addresses.md) found it. It is a regression of that fix.

**Symptom.** In a network of one replica, the operator ran `add-replica` with a new address, waited 45 s, and restarted the replica there. The running member node did not reach it, and its trades stayed `queued`.
The runbook says "Running nodes learn of the change by themselves". It showed in 2 of 2 runs. With 0.5.0 the same steps give `accepted` within a second. Nothing is lost; each member needs the new file and a restart.
By the code, the same holds for any network whose replicas all move at once.

**Cause.** `ServerSet::adopt_replicas` (`kairn-client/src/addresses.rs`) keeps the file's address while the replica serves there, and forgets the ledger's. It chooses again only on the next directory, which no replica can then send.

**Fix.** The client remembers the ledger's addresses and its history epoch. When its poll of a replica fails, it tries the ledger's address, and moves there if the epoch is the same. A restored copy has another epoch, so its clients still stay with it.

**Cost.** The move is found at the next poll, within about 30 s.

**Test.** `test_running_member_follows_the_only_replica`.
