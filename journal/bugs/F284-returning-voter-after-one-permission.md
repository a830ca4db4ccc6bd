# F284: all replicas wait if a lost voter returns after only the other voter accepted the loss

Status: fixed

A model testing the fix of [F232](F232-intact-voter-blocks-promotion.md) found it. It is a regression of that fix. Nothing is lost.

**Symptom.** Replica 3 was replaced with 4, which did not vote yet, and replica 1 was taken for lost. Replicas 2 and 4 started with `lost_replicas = [1, 3]`, and only 2 had `--allow-lost-majority`. Replica 1 was then found intact.
The operator followed the log of replica 4: `start the lost voters and unlist them`. No replica served, although every disk was intact and no entry had been written in a new epoch (O4).
They logged `the log of replica 2 is from a restore that other voters lack`, which is wrong: only its vote is. It repeated in 2 of 2 runs. Without the permission, or with the program from the start of the round, all three serve.

**Cause.** `Rejoin::handle_poll` (`kairn-coordinator/src/rejoin.rs`) lets replica 2 accept the loss by itself, and `rejoin_cluster` (`kairn-consensus/src/rejoin.rs`) stores the new epoch's vote before it waits for the learner.
Once 1 is unlisted, `promoted_voters` is empty and `is_half_intact` holds for the voters {1, 2}, so that vote is taken for a rehearsal's ([F189](F189-vote-of-a-rehearsal.md)).

**Fix.** A poll's reply says whether the replica has an unused permission. If a recovery needs a promotion, a replica stores the new epoch only once every remaining replica has one, and logs `waiting until replicas [ID] accept the loss too` until then.
The promotion already waited for all of them, so no recovery that could finish is delayed. The check only withholds floors.

**Rejected.** Ignoring that vote once the lost voter is back: no report tells it from a rehearsal's.

**Limit.** Once every remaining replica has run with the permission, the recovery has begun. If all stop in the moment between the first vote and the promotion, finish it with the same `lost_replicas`, or move away the directory that the log names.

**Tests.** `lost_voters_can_return_until_every_remaining_replica_has_the_permission`, and `test_replicas_serve_once_the_lost_voter_returns`.
