# F39: a revoked standing cap is drawn after a restore

Status: fixed

**Found by** a model testing recovery.

**How it showed.** A member stopped funding and revoked its cap after the backup. After the runbook, which did not list revocations, it paid 700,000.

**Cause.** The restored ledger kept the backup's caps.

**Fix.** Under rules 5, `BeginEpoch` revokes every standing cap, and every authorisation of a batch whose funding is open. Reserved debits still settle. For earlier rules, the runbook lists the revocation.

**Cost.** Members grant their caps again, under new idempotency keys.

**Test.** `no_authorisation_from_before_a_restore_is_drawn_unless_it_was_reserved` (kairn-ledger), which also shows the draw under rules 4.
