# F283: a waiting old machine stops a restored replica that was paused for a few seconds

Status: open

A model testing the fix of [F246](F246-running-peer-keeps-old-machine.md) found it. It is no regression: the program from the start of the round exits too.

**Symptom.** As in F246, a backup was restored on two other machines, the ledger still had the old address of replica 3, and its old machine booted later and waited. The new replica 3 was paused for 4 s with SIGSTOP.
It then exited with `replica 1 knows of a newer process of this replica`, and no majority served (R13, R14), although the old process never got floors or took part. Nothing is lost, and the replica must be started again.
That is outside the limit of [F122](F122-old-machine-stops-moved-replica.md): the peer's file has the new address, and the replica was not rejoining.
It repeated in 4 of 4 runs. The control, without the old machine, passed its one run. A random run with three restored replicas had the same exit after a pause of replica 1.

**Cause.** The silent peer gets `Search::Any` (`locate_missing_peers` in `kairn-replica/src/peer/table.rs`), and replica 1 changes to the old machine. By the code, its next poll merges that process's generation (`Generations::merge`), which is higher because it started later.
F246's fix returns to the new address, but the higher generation then supersedes the process there.

**Partial fix.** A search does not leave the address of the network file for a rejoining process that has a vote from before the own history epoch (`has_missed_epoch`). The runbook lets no replica return with such a disk, so that is an old machine.
This fixes the reported case.

**Cost.** A replica that returns to the ledger's address with a disk from before the restore, while its peers use their file's, waits until its `data` is moved away.

**Why it is open.** With an empty `data` on the old machine, the restored replica still exits, as one run of the same steps showed. Its peers cannot tell that process from a replica that the operator has moved back to the ledger's address,
for which the ledger records no change. Refusing it too would block that move until every peer restarts. Correcting the ledger's address, or stopping the old machine, avoids it.
A model testing other fixes saw a second way once, on a heavily loaded machine, with the old machine's former disk. A peer restarted, and its search for rejoined peers took the whole `SEARCH_TIMEOUT` of 1 s.
It then called the snapshot's address, and passed the old machine's generation on. The partial fix does not cover that, because no search chose that address.

**Tests.** `test_waiting_old_machine_does_not_stop_a_paused_replica`. `test_empty_old_machine_does_not_stop_a_paused_replica` in `tests/known_issues` is expected to fail.
The test of F246 waited for the change to the old machine, so it now runs with an empty disk there too, where that change still happens.
