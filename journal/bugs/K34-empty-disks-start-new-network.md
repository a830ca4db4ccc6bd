# After the loss of every disk, an empty network serves under the same id

Status: open

The project's records named it, and a model testing the operator's tools showed it. Within seven days of the genesis, every replica lost `data` and `data.served`, and started with a copy of its key. They served an empty ledger, and certified batch 1 again.

**Cause.** The replicas then have exactly the files of their first start: a key, a configuration and `network.toml`. Only the genesis's age tells the two apart.

**The attempt.** No replica can tell equal states apart, so the first start needs an input that a later one lacks. In [a prototype](../../experiments/first-start-record.patch), `kairn keygen` writes an empty list beside the key,
and the replica adds each network that it serves. Empty disks start a network only if the list exists and lacks its id, so a key that comes from a copy starts none. On real processes the documented founding worked, and the case above was refused.

**Why it is open.** The prototype was not adopted, because it stops procedures that work today:

- A founder who moves only `key.pem` to the replica, or made it with 0.5.0, has exactly the files of a key from a copy. That first start waited, and reported a lost majority. No document says that a key must stay beside other files.
- [Running a benchmark again](../../docs/benchmarking.md#running-again) removes every `data` and `data.served`, and starts with the same keys. That is this bug's trigger, step for step.

Every fix within the replicas must stop one of these. The prototype also does nothing for a key directory that is read-only, or was copied whole before the first start. It would save no data, since every disk is gone by then:
it would only replace an empty ledger with a refusal. A shorter period only moves the limit.

A member node could instead show the empty network a certificate, which the replicas can verify. But they would serve until the first one connects, and a stop would have to survive their restart without refusing a
legitimate restore. That was not built. Such a node already stops with "the cluster has gone back".

**Test.** `loss_of_every_disk_and_marker_starts_no_new_network` is expected to fail.
