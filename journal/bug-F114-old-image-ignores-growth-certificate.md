# F114: the first replica on an old image serves a fork indefinitely if it knows a removed replica

Status: open

A model testing the fix of [F93](bug-F93-first-replica-cannot-rebuild.md) found it. That fix caused it.

**Symptom.** An image of the only replica was taken just after the addition of replica 2, which never ran and was removed. The network then grew by replicas 3 and 4. Replica 1 booted from the image
while those were briefly unreachable. It did not stop at their first contact, as [F1](bug-F1-first-replica-forks.md) says, but kept confirming commands and certifying batches alone. With an image whose snapshot has the addition, it waits for replica 2,
and `lost_replicas = [2]` then has the same effect, although the peers are reachable throughout.

**Cause.** `handle_growth_report` ignores the certificate whenever `list_peers` is not empty, because "Rejoin waits for that one". Rejoin does not wait for a peer that only the replay of the log adds, nor for one in `lost_replicas`.

**Proposed fix.** Ignore the certificate only while Rejoin has no floors and waits for a peer. Once the replica has floors as the sole voter, stop it if the certificate names a replica that it does not know.

**Test.** `test_old_image_stops_although_it_knows_a_removed_replica` in `tests/known_issues/test_outdated_image.py` is expected to fail.
