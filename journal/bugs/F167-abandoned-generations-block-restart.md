# F167: the generations of an abandoned later epoch keep a restarted replica from rejoining

Status: fixed

A model testing the fixes of [F115](F115-abandoned-epoch-after-lost-disk.md) and [F126](F126-restore-drill-stops-network.md) found it. The fix of [F104](F104-abandoned-generations-stop-replicas.md) is incomplete.

**Symptom.** Replica 3 started on a disk of a later, abandoned epoch: that of a restore rehearsal, or of a first restore with clocks ahead (F83). It did not stop as abandoned, but waited with `replicas [1, 2] do not answer`.
Replica 1 then restarted. The operator emptied replica 3's directory, and restarted 1 and 3. Both then waited indefinitely with `replicas [2] do not answer`, although replica 2 ran, was reachable and had the newest log.
Nothing settled, and no message names the cause (R5, R13, R14). It repeated in 3 of 3 runs. The control, in which replica 3 starts on an empty disk, passes.

**Cause.** `Generations::merge` (`kairn-coordinator/src/generations.rs`): a process without floors enters the epoch of any response, takes that vector's generations of third replicas, and stores them.
Replica 1 thus holds the abandoned epoch's higher generation of replica 2, refuses the real one as superseded, and passes it on to the empty replica 3. Replica 2 has floors and another epoch, so it neither moves above it nor exits.

**Fix.** A process enters an epoch only with its own vote. Until it has floors, it keeps what the messages of a later epoch say in memory, checks only that epoch's senders against it, and passes none of it on.

**Rejected.** Discarding those vectors. A replica on an empty disk would then enter the real epoch knowing no generation, and could acknowledge an older process until its next message from a peer.

**Limit.** The replica on the abandoned disk still reports that the running ones do not answer, if its stored generations are above theirs.

**Tests.** `generations_on_the_disk_of_a_rehearsal_keep_no_replica_from_rejoining` and `later_epoch_is_passed_on_only_after_the_own_vote_and_fences_from_then_on`.
