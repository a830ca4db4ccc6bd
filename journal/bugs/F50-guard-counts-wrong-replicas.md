# F50: the removal guard counted the wrong replicas

Status: fixed

Two models, testing the operator's tools and recovery, found it. After a restore, or a stall of 2.5 s on the operator's link, `remove-replica` passed its guard and stopped the network.

**Cause.** The guard counted the client's list. That omits a replica without a known address, and is the file's list if the directory does not arrive within 2 s.

**Fix.** The guards and `status` count the ledger's answer. A guard waits for it until `--timeout-ms`, and fails without it. `export-network` refuses to write a file that lacks a replica.

**Cost.** None.

**Test.** `replica_without_an_address_is_counted`.
