# One start without the data volume took the archive out of service

Status: fixed

A model testing stored data found it. Three replicas started once while their data directories were absent. Back on their intact disks, none had any archived batch.

**Cause.** Opening the history moved every archived chunk after the snapshot's batch, here 0, to `unverified`, before Rejoin had decided anything. Only a chunk imported from a peer brought them back.

**Fix.** Opening the history moves nothing in the archive. A chunk counts because it has a record in the data directory (see `K19-abandoned-chunks.md`), so later ones need not be hidden.
They move to `unverified` only once the replica has caught up, and files there are verified against the replica's own chain, which also repairs an archive that 0.5.0 hid.

**Rejected.** Withdrawing after Rejoin only: an archive that is mounted later would still be trusted by name.

**Tests.** `start_without_the_data_directories_leaves_the_archives_in_service`, `archive_of_release_0_5_is_verified_and_adopted_without_a_peer`.
