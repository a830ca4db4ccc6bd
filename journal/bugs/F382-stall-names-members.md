# F382: every member learns which members a stalled batch awaits

Status: fixed

A model reading the replica's queries found it. The fix of [F359](F359-funding-never-closes.md) caused it, so no release has it.

**Symptom.** One member's node was paused, and the replicas restarted with the next close long overdue. `kairn status` with another member's key printed "its funding awaits" and the first member's BIC. Only the operator and auditors may see that.

**Cause.** The names were in the message of `stalled`. That is an outage, which every participant may read, and which member nodes repeat in their API.

**Fix.** The names are in the warning `funding_awaited`. Only the operator and auditors get warnings.

**Test.** `tests/regressions/interfaces/test_stalled_batch_privacy.py`.
