# F168: the first replica's old image serves a fork while its peers have no growth certificate

Status: fixed

A model testing the fix of [F114](F114-old-image-ignores-growth-certificate.md) found it. That fix, and that of [F1](F1-first-replica-forks.md), are incomplete.

**Symptom.** A network grew from one replica to three, and replica 1 then booted from an image of the time before, with its old `network.toml`. `docs/backup.md` says that it "stops as soon as one of the others reaches it".
In two cases it serves alone indefinitely and confirms deposits, although both peers run and reach it throughout (R5, B8):

1. The replicas were added during a pause, which still lasts. Both branches confirm commands, and `kairn movements` fails with `two replicas give different movements`.
2. The peers restarted before their first snapshot after the growth, as after a power loss within ten minutes. They wait for replica 1, so the image is the only replica that serves, and it lacks a confirmed deposit.

Each repeated in 3 of 3 runs. The controls, without the pause or the restart, pass, and so does case 2 with a snapshot.

**Cause.** `report_growth` (`kairn-replica/src/peer/growth.rs`) needs a sealed batch that names a second signer, and an applied second voter. In case 1 replicas become voters although no batch is certified.
In case 2 the peers apply nothing after their snapshot until they have rejoined, which needs replica 1.

**Fix.** Once the first replica serves with a second voter, it signs a statement of that and of the history epoch. Each peer fetches it, keeps it in the file `growth`, and returns it whenever the first replica is silent or answers as the only voter (`peer/growth_statement.rs`). It needs no batch and no replay. The certificate stays, for a peer that has no statement yet.

**Rejected.** A statement before the promotion: a learner that never votes could then stop a sound replica.

**Cost.** One call for each history epoch, and four a second while the first replica is down. If the first replica fails within about 250 ms of the promotion, or before its upgrade to 0.6.0, only the certificate protects.

**Test.** `test_old_image_stops_when_its_peers_reach_it`, with a pause and with a restart.
