# A sound replica exited with "abandoned entries"

Status: fixed

The project's records named it, and a model testing the operator's tools showed it. After a lost majority, a replica with an empty disk was cut off while it applied the previous leader's last entries. When it later needed a snapshot, it exited.

**Cause.** The installation took the replica's history epoch from its ledger, or from the term of its last entry. Within that tail both name the old epoch, although a leader of the new one had committed the entries.

**Fix.** The replica also remembers the epoch of its vote when it applied the first entry after its snapshot. All that it has applied since then is part of the log of that epoch's leader.

**Rejected.** The epoch of the current vote: a replica that ran through a restore has voted in the new epoch, and has applied abandoned entries.

**Test.** `replica_that_was_cut_off_within_the_previous_leaders_tail_installs_a_snapshot`.
