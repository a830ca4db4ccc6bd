# F321: a removed second replica stops the only remaining one

Status: open

A model testing changes of the replicas found it. It is a regression since 0.5.0, from the fix of [F168](F168-growth-without-certificate.md), and not from those of F276, F284 or F290. Nothing is lost.

**Symptom.** A network of one replica was paused. Replica 2 was added and started, and then removed with `remove-replica 2 --force`, which succeeded. Within a second, replica 1 exited with
`this replica has signed that replica 2 joined the network, so its disk and its network.toml are out of date; install the newest network.toml, and start again`. No replica served (O17).
With a file that lists only replica 1, it exited again at its next start. With the file from before the removal, it exited with the message that offers to `move the data directory away`, and that directory is the only current one.
It served again once it had `lost_replicas = [2]` with the earlier file; by the code, stopping replica 2 suffices with the newest file. No message says either.
It repeated in 6 of 6 runs, 2 of them with the program from before those three fixes. It also showed once without a pause, when the removal followed the join within a batch. The control, in which replica 2 never starts, passes, and so does the whole test on 0.5.0.

**Cause.** `sign_growth_statement` (`kairn-replica/src/peer/growth_statement.rs`) signs once a second *voter* is applied, and the statement holds for the whole history epoch. Only a second *signer* is irreversible:
until the next `CloseFunding`, `Directory::remove_replica` lets the ledger return to one replica. Replica 2 then returns the statement, and `handle_growth_statement` takes it from any caller, even one whose key is revoked.
`Node::check_growth` (`kairn-consensus/src/node.rs`) then stops the sole voter. Whoever keeps the removed replica's `growth` file can do so until replica 1 has another voter or epoch.

**Proposed fix.** Ignore a statement whose `other_voter` the ledger has removed: an id is never reused, so an image from before the growth cannot know that removal. A starting replica must apply its log before it decides.
Alternatively, sign the log id too, and ignore the statement if the own log contains that entry.

**Why it is open.** Both proposals were checked against the code, and neither was built. Ignoring the statement of a removed replica covers only a running replica, because a starting one decides before its replay, and waiting for that
lets an old image serve. A later peer can also keep the statement that names the removed replica, which would then protect nothing. The fork of F168 is worse than this exit, so its fix stays. The runbook gives the remedy.

**Test.** `tests/known_issues/test_removed_second_replica_stops_first.py`, a race.
