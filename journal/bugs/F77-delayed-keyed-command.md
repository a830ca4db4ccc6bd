# F77: a delayed command with an idempotency key undid a later one

Status: fixed

A model testing the member node found it, for a release, an agreement, a standing cap and a batch cap. Each let money move against a confirmed instruction.

**Cause and fix.** As for [F22](F22-delayed-funding-resume.md). The stored result of the key is looked up before the check and after a refusal, so a repeat of an applied
command still gets it. A refusal does not use up the key. A revocation always applies, as in the ledger.

**Test.** `delayed_command_or_funding_setting_is_superseded_by_a_later_one`.
