# F40: a `resume` from before a restore ends its pause

Status: fixed

**Found by** a model testing recovery.

**How it showed.** A `resume` with a long timeout kept retrying through a restore, and applied. A trade whose hold the restore had lost then settled.

**Cause.** `SetPaused` could not name a history epoch.

**Fix.** Under rules 5 it can, and the ledger rejects any other epoch. The client names the epoch; see K32. Under earlier rules it sends a pause or a resumption
only within a second of a check that the epoch is unchanged, and otherwise reports an unknown outcome. That covers a restore. It does not cover a copy that a surviving replica
holds through a lost majority.

**Test.** `resumption_from_before_a_restore_does_not_end_its_pause` (kairn-ledger), and `a_resumption_is_not_sent_to_a_restored_network_under_rules_4` (kairn-client).
