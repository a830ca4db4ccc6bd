# F40: a `resume` from before a restore ends its pause

Status: fixed

**Found by** a model testing recovery.

**How it showed.** A `resume` with a long timeout kept retrying through a restore, and applied. A trade whose hold the restore had lost then settled.

**Cause.** `SetPaused` could not name a history epoch.

**Fix.** Under rules 5 it can, and the ledger rejects any other epoch. The command line names the epoch; see K32.

**Test.** `resumption_from_before_a_restore_does_not_end_its_pause` (kairn-ledger).
