# F192: a padded id that stays queued across a failover settles twice

Status: fixed

A model testing the fix of [K36](K36-respelled-id-settles-twice.md) found it. That fix was incomplete. It needs a row of 0.4.0 that is still queued at the activation of rules 4, so it is rare.

**Symptom.** A node of 0.4.0 queued `"T1 "` behind a full batch, was upgraded, and stopped before the batch closed. The member promoted a standby, and submitted the row there, as step 3 of "Failing over" says.
The standby rejected it for its space, and accepted `"T1"`. At the failback, the old node sent `"T1 "`, which settled too (B3, C2). It repeated in 2 of 2 runs. An id without a space settles once.

**Cause.** The check of `api/padded_ids.rs` works in one direction, and only at the API. The outbox sent an inherited padded row without asking whether the network had that id without padding.
The ledger refuses a padded id only in a group with the conflict flag (`admission/row_rules.rs`), which such a row lacks.

**Fix.** The tracker of other nodes' answers (`outbox/answers.rs`) also drops a padded row from before rules 4 if the member's stream accepts it under rules 4 without the padding, with the same date and terms.

**Rejected.** Dropping every padded row at a failover would lose those that the back office did not repeat. A query before each send would add a state to the sender.

**Cost.** If 0.4.0 queued `"T1"` and `"T1 "` with the same terms as two trades, and both wait until rules 4, a restart between them drops the padded one.

**Test.** `failback_drops_a_queued_padded_id_that_the_standby_submitted_without_padding` (kairn-member).

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The fix remains for rows from before rules 4. Its test is `padded_row_from_before_rules_4_is_dropped_once_its_trimmed_id_is_accepted`.
