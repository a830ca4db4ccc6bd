# F95: `replace-replica` could not succeed against replicas of 0.5.0

Status: fixed

A model testing the fix of F28 found it. The command exited with 3 after 30 s, and its repeat with 1.

**Cause.** A leader of 0.5.0 drops no voter while an added replica has not joined, and that release does not list the removed ids.

**Fix.** The command waits for the revocation before it adds. With such replicas, it takes an absent old id and the present new replica as a finished replacement.

**Cost.** A forced replacement whose removal needs the new replica adds it only after 30 s. Against 0.5.0, a run that was interrupted between its two steps is finished with `add-replica`.

**Test.** `replacement_adds_only_once_the_old_replica_has_left_the_voters`.
