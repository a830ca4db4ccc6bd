# K27: the auditor misses some defects

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** It passes a history in which an operator's command was rejected without cause, or a command without effect was lost. It does not check the advisory figures, or look for cycles that could have settled.

**Cause.** Certificates cover effects, and the auditor recomputes only the rules that move assets. See [its limits](../../docs/audit.md#limits).

**Why it is open.** These are further checks, and none hides a wrong transfer. The loss of a command without effect cannot be seen in the history at all.

**Test.** `detects_an_unjustified_rejection_of_the_operators_command` (kairn-audit), which is expected to fail.
