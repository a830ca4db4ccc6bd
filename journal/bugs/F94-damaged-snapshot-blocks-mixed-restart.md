# F94: a damaged snapshot on an upgraded replica blocks the restart of a mixed cluster

Status: fixed

**Found by** a model testing the fix of F5, which had caused it.

**How it showed.** All three replicas restarted, and only the one with the damaged snapshot was upgraded. None served.

**Cause.** That replica answered nobody until it had a snapshot, or saw a majority of its peers' voters. A peer of 0.5.0 supplies no snapshot, and a rejoining one
reports no voters and waits for this replica.

**Fix.** A rejoining peer counts if it has a snapshot, against the replicas of its ledger. The replica then starts as one that has lost its disk.

**Test.** `rejoining_peers_are_a_majority_unless_one_has_lost_its_disk` (kairn-replica).
