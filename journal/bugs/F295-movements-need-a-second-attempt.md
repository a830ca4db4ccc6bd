# F295: `kairn movements` fails with `only one replica answers`, although a majority runs

Status: fixed

Models testing restores saw it, beside an old machine and on a single restored replica.

**Symptom.** While the leader was stopped or killed ten times, 2 of 124 calls failed. After a restore to one replica, with a `network.toml` that listed a later second one, 39 of 40 failed.
`kairn deposit` reads the same pages to find deposits from before rules 4.

**Cause.** `read_confirmed_page` (`kairn/src/commands/issuer.rs`) made one attempt at each replica, so an election failed it. It also took the replicas of the network file for the ledger's.
By reading, a file from the time of a single replica made it accept a page from that one alone.

**Fix.** If the first attempt fails, or only one replica is known, it reads the ledger's replicas. It then retries each unavailable one for up to `--timeout-ms`. In the same runs, 0 of 106 and 0 of 40 calls failed.
Beside an old machine, with nine restarts, at least 18 calls failed before, and 0 of 337 after.

**Rejected.** Always reading the directory first: one replica could then list only itself, and so avoid the comparison with others that answer.

**Cost.** If no second replica can answer, the error comes one timeout later. A network with one replica makes one more query for each page.

**Tests.** `test_movements_wait_for_a_second_replica` and `test_movements_of_the_only_replica_with_a_newer_network_file`.
