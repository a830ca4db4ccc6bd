# F114: the first replica on an old image serves a fork indefinitely if it knows a removed replica

Status: fixed

A model testing the fix of [F93](F93-first-replica-cannot-rebuild.md) found it. That fix caused it.

**Symptom.** An image of the only replica was taken just after the addition of replica 2, which never ran and was removed. The network then grew by replicas 3 and 4. Replica 1 booted from the image
while those were briefly unreachable. It did not stop at their first contact, as [F1](F1-first-replica-forks.md) says, but kept confirming commands and certifying batches alone. With an image whose snapshot has the addition, it waits for replica 2,
and `lost_replicas = [2]` then has the same effect, although the peers are reachable throughout.

**Cause.** `handle_growth_report` ignores the certificate whenever `list_peers` is not empty, because "Rejoin waits for that one". Rejoin does not wait for a peer that only the replay of the log adds, nor for one in `lost_replicas`.

Nor was the certificate sent to an image that answered its peer's polls, as it does once it has replayed that peer's addition.

**Fix.** Consensus keeps the proof (`Node::check_growth`). It stops if its log has no other voter, and either Rejoin waits for no peer or the log has reached its floor. It checks when the proof arrives, and again when it gets floors,
before it writes. A peer also sends the certificate to a first replica that answers as the only voter. Only a caller in `lost_replicas` is ignored, no longer every certificate that names one.

The test then showed a further case. If the image's learner had become a voter, the image led it in a higher term, and that sound replica stopped as abandoned before it could send the certificate.
An only voter now polls a peer before it sends it entries, a snapshot or floors, and stops if that log has more voters (`learner_check.rs`).

**Rejected.** Waiting in Rejoin for a learner whose address is only in the log: an ordinary restart soon after `add-replica` would then need the operator. Stopping only for a signer that the log does not name: the image may list that signer as a learner. A learner can rightly be a signer, though, so a peer sends the certificate only once it has applied a second voter.

**Cost.** One more poll for each heartbeat to the first learner. The certificate is public. While a second replica is a signer and still a learner, usually for no time at all, any caller that replays it stops the first replica. Nothing is lost.

**Tests.** `image_that_finds_a_peer_in_its_log_stops_at_the_first_contact`, `image_whose_only_peer_is_lost_or_has_no_log_stops_before_it_serves` and `learner_that_is_a_signer_does_not_stop_the_only_voter`.
