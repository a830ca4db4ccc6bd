# F174: a replica that restarts during a restore rehearsal accepts the copies

Status: fixed

A model testing the fix of [F126](F126-restore-drill-stops-network.md) found it. That fix is incomplete.

**Symptom.** Restored copies ran on other machines, and called the running replica 3 at the ledger's address, which was only in the backup's log. `docs/backup.md` says that "the running replicas refuse the copies".
The running replicas then restarted one at a time. Replica 3 either never rejoined (`replicas [1] do not answer`), or rejoined, voted for a copy at the next election, and exited with `the cluster has abandoned entries`.
Its vote stayed in the copies' epoch after another start, and nothing settled (R13, R5). It repeated in 9 of 9 runs. The control, with the copies stopped before the restarts, passes.

**Cause.** `Service::authorize` (`kairn-consensus/src/service.rs`) refuses a call from another epoch only if its claim `is_new`. Once a running replica has restarted, its copy's generation is lower, so the call reaches `Generations::merge`.
A process without floors then enters the caller's epoch, forgets the real generations, and takes those of all copies. From then on the other copy's generation is the known one, and its calls need no verification.
The same adoption causes [F167](F167-abandoned-generations-block-restart.md).

**Fix.** That of F167: no message makes a process enter an epoch. A copy's generation is then either below the known one, and refused once the replica has floors, or above it, and unverified.

**Tests.** `replica_that_restarts_during_a_rehearsal_still_refuses_the_copies` (kairn-replica) is the finder's scenario in simulated time, on links slow enough for a copy's call to precede the floors.
`call_of_a_restored_copy_before_the_floors_does_not_replace_the_running_peers` (kairn-coordinator) has the cause alone. Both fail without the fix.
