# F226: after a late cancellation of an activation, a replica cannot go back, and the older audit fails permanently

Status: open

A model testing upgrades found it. It limits the remedy for [F205](F205-rollback-after-accepted-activation.md).

**Symptom.** Rules 5 were activated for batch 7, and cancelled while batch 7 was collecting, which `docs/upgrades.md` allows "until the first batch of the new rules freezes". Every batch had rules 4. Five batches later, a replica went back to the real 0.5.0,
and exited with `batch 7 needs rules version 5` (O13, O14). It does so until it has a snapshot from after the cancellation, which takes up to 60 batches, and longer on an idle network with a large state. The audit of 0.5.0 exits with `batch 7 has rules version 5`, which is untrue, and does so for good (O21).
`activate-rules` without `--first-batch` reaches that window within one interval, and so every cancellation of it but the fastest. It showed with the real 0.5.0 (1 run) and with the `rules_version` fault (2 of 2). With an earlier cancellation, the replica and the audit pass.

The cancellation also prints `rules version 4 applies from batch 0; take a backup once that batch has frozen`.

**Cause.** `check_rules_supported` (`kairn-replica/src/pipeline/admission.rs`) stops after any entry at which the *collecting* batch has newer rules, also in a replay, although commands still follow the last frozen batch. `Auditor::audit_chunk`
(`kairn-audit/src/auditor.rs`) reads the batch's rules before the chunk that holds the cancellation. Release 0.6.0 has both, and so will have the same fault with rules 6.

**Proposed fix.** Release 0.5.0 cannot change, so "Going back" must say: after a cancellation, wait until every replica has a new snapshot, and keep the new `kairn audit`. In this release, stop only at the `Freeze` of a batch with unknown rules, in the replica and in the auditor.

**Done so far.** "Going back" says both. A cancellation no longer asks for a backup.

**Why it is open.** The stops that users meet are those of 0.5.0, which cannot change. A later stop in this release would matter only for rules 6, and is safe only if those change nothing before their first `Freeze`, which cannot be known now. The early stop loses nothing.

**Test.** `test_replica_goes_back_after_a_cancellation_for_the_collecting_batch`.
