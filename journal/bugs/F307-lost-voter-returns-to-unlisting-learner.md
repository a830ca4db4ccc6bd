# F307: all replicas wait if a lost voter returns while the permitted learner still waits for it

Status: fixed

A model testing the fix of [F284](F284-returning-voter-after-one-permission.md) found it. That fix is incomplete. It is minor, and no regression of that fix. Nothing is lost.

**Symptom.** As in F284, replica 3 was replaced with 4, which did not vote yet, and replica 1 was taken for lost. Replicas 2 and 4 both had `--allow-lost-majority`, but only 2 had replica 1 in `lost_replicas`.
Replica 4 logged `replicas [1] do not answer`, and replica 2 `waiting until replicas [4] accept the loss too`, which is also its message while replica 1 can still return.
Replica 1 was found intact, started, and unlisted. No replica served, although every disk was intact and no entry had been written in a new epoch (O4). All logged `the log of replica 2 is from a restore that other voters lack`.
It repeated in 2 of 2 runs, and with the program from before the fix. The control, without the permission on replica 4, passed 2 of 2 times.

F284's limit describes this as a "moment between the first vote and the promotion". Here it lasts until the operator acts.

**Cause.** `build_report` (`kairn-consensus/src/poll.rs`) sets `is_lost_majority_allowed` from the permission alone. `Rejoin::check_permissions` (`kairn-coordinator/src/rejoin.rs`) takes that for readiness, although the learner's own `lost_replicas` keeps it from accepting the loss.

**Fix.** A poll's reply has `lost_replicas`. A peer's permission counts only if it lists every replica that this one takes for lost among the log's voters and the promoted ones.
The check only withholds floors, and the message now ends in `with the same lost_replicas`.

**Rejected.** Comparing the whole lists: an id that is in no membership would block a recovery that can finish.

**Limit.** A peer may also wait for a replica that only its `network.toml` names. F284's limit then applies until the operator lists that one.

**Tests.** `promotion_waits_until_every_remaining_replica_lists_the_lost_voter`, and the second case of `test_replicas_serve_once_the_lost_voter_returns` in `test_lost_voter_returns.py`.
