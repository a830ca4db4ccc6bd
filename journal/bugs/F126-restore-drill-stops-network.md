# F126: a restore on other machines stops the running network, and moves it into the copy's epoch

Status: fixed

A model testing the operator's tools found it. The fixes of [K2](K2-two-processes.md) and [F49](F49-moved-replica-blocks-restart.md) made it worse: in one run of 0.5.0, only one replica stopped.

**Symptom.** An operator rehearsed "A restore" on three other machines, whose `network.toml` listed only their own addresses. The running network had one address in its ledger, as it has after any addition, replacement or move.
Within a second, running replicas 1 and 2 exited with `knows of a newer process`, and running replica 3 followed the copy's leader. After the copies were stopped and the replicas restarted, the real network was in the copy's
history epoch: paused, with every permission reset, and the member node that was checked had stopped with `the cluster has gone back`. It had lost no disk, and had no permission to lose a majority (O4, O5, R13). No confirmed deposit was missing in three runs.
It repeated in 5 of 5 runs. The control, without an address in the ledger, passes.

A2 excludes a replica that runs on two machines, but a restore needs the replicas' keys, so every rehearsal with a real backup does that. `docs/backup.md` has no warning.

**Cause.** `PeerTable::update_directory` replaces the file's address with the ledger's, so the copies call the running replica 3. Their polls pass on each other's generations (F122).
`Rejoin::handle_poll` accepts the loss although a report has `is_active_leader` or comes from a serving replica, because two of the three reports have `has_lost_disk`. The running replica then takes the higher term.

**Fix.** The running replicas defend themselves. Polls no longer pass on generations ([F122](F122-old-machine-stops-moved-replica.md)), so the copies get no report from them. Copies that begin their epoch among themselves, and find the address
only later in their log, are refused too: a call from another history epoch counts only if its generation answers at the caller's address.

**Rejected.** Preferring the file's address after a restore. The copies would still change to the ledger's whenever one of them is down.

**Limit.** A copy that can reach a running replica at the ledger's address takes that one for its peer, and waits. Clients of the copy [can use such addresses too](F148-stale-ledger-addresses.md), so the runbook asks for an isolated network.

**Test.** `restore_on_other_machines_does_not_change_the_running_network`.
