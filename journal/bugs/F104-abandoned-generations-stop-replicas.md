# F104: a replica that had missed a restore stopped every serving replica

Status: fixed

A model testing the fix of K2 found it. The replicas had once started with clocks that were ahead. After a restore, one returned with its old directory, and all the others exited as superseded.

**Cause.** The restore erased every record of those high generations but one, and the successors had chosen lower ones.

**Fix.** A vector belongs to a history epoch. Of another epoch's vector only the sender's own generation counts, and a replica that enters a later epoch forgets the others'.

**Rejected.** Ordering the generations by epoch, which fails if the abandoned epoch is the later one (F83).

**Cost.** The fence does not reach across a restore, whose first step stops every replica.

**Test.** `generations_from_before_a_restore_stop_no_replica`.
