# F281: the genesis replicas start an empty network, although added replicas have intact disks

Status: fixed

A model testing the fix of [F232](F232-intact-voter-blocks-promotion.md) found it. It is [F277](F277-loss-accepted-without-added-replicas.md) without the permission, so a fix at the acceptance of a loss does not cover it.

**Symptom.** A network grew from three replicas to five. Within seven days of the genesis, replicas 1 to 3 lost `data` and `data.served`, as on new machines. They started with the newest `network.toml`, before 4 and 5, and without `--allow-lost-majority`.
They served an empty ledger in history epoch 0, and `kairn status` only advised `kairn operator schedule`. Replicas 4 and 5 had everything, and then logged `replicas [1, 2, 3] do not answer`. It breaks O4 and O5.
K34 needs the loss of every replica's disk; here two are intact, and the file lists them. It repeated in 4 of 4 runs. The control, in which an intact replica runs first, waits in 3 of 3.

**Cause.** In `Rejoin::handle_poll` (`kairn-coordinator/src/rejoin.rs`), `required` omits `added_replicas` while they are fewer than the genesis voters, and `is_new_cluster` ignores them.

**Fix.** The fix of [F277](F277-loss-accepted-without-added-replicas.md) also waits for the added replicas if every log is empty.

**Test.** `test_empty_replicas_start_no_new_network_without_the_added_ones`.
