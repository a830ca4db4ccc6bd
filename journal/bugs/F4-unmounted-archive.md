# An unmounted archive was created again, and history moved into the mount point

Status: fixed

A model testing stored data found it. Replicas started before their file server was mounted, moved 24 chunks each into the mount point, and removed the local files. The mount then hid them everywhere.

**Cause.** Nothing marked a directory as the archive, and every round created it.

**Fix.** The archive has a file `owner`, which is read before each copy and again before the local file is removed. The data directory stores the archive's id, and from then on the replica claims no
empty directory. It adopts an unmarked directory that has batch 1, as one of 0.5.0 does. On an upgrade with the volume absent, the missing local batch 1 shows that an archive exists elsewhere.

**Rejected.** Comparing device ids: a bind mount has the same one. Never creating the directory: configurations of 0.5.0 rely on that.

**Cost.** A deleted archive looks like an unmounted one, so it is filled again only after the operator creates an empty `owner`. A replica that has never had an archive cannot tell an empty directory from a mount point.
It refuses to create its directory below an empty parent, but uses an `archive_directory` that exists.

**Tests.** `no_chunk_moves_to_an_unmounted_archive`, `first_archive_is_not_created_in_an_empty_mount_point`, `archive_of_another_node_is_neither_read_nor_changed`.
