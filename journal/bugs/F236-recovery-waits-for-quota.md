# F236: the loss runbook does not end for a member at a quota

Status: fixed

A model testing the runbooks suspected it, and another reproduced it on real processes.

**Symptom.** A member submits more trades again than its quota with a counterparty allows. The rest stay `queued`. Step 8 waits for them before it resumes funding, and only settlement frees the quota.

**Cause.** The runbook covered a full batch, but no quota. The wait itself is needed: after `kairn funding resume`, a queued trade would be accepted on trust, although its counterparty may have held it before the loss.

**Fix.** The runbook has the two missing steps, and the programs are unchanged. The operator raises `max_pending_trades`, or the member funds by standing caps, which do not end its recovery.

**Test.** `tests/regressions/backup/test_recovery_at_quota.py` shows the wait, and that each step ends it while the trade still needs its match. It passes on the earlier programs too.
