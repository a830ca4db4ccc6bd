# After the loss of every disk, an empty network serves under the same id

Status: open

The project's records named it, and a model testing the operator's tools showed it. Within seven days of the genesis, every replica lost `data` and `data.served`, and started with a copy of its key. They served an empty ledger, and certified batch 1 again.

**Cause.** The replicas then have exactly the files of their first start: a key, a configuration and `network.toml`. Only the genesis's age tells the two apart.

**Why it is open.** No replica can tell equal states apart, so a fix needs an input that the first start has and a later one lacks: a founding command, or a file that is used up. The documented founding has no such step,
so every existing procedure would stop at its first start. A shorter period only moves the limit. No change was attempted in the code. A member node that holds later state stops with "the cluster has gone back".

**Test.** `loss_of_every_disk_and_marker_starts_no_new_network` is expected to fail.
