# F361: one member that stalled at each close delayed every batch by the funding timeout

Status: fixed

A model testing three sites found it.

**Symptom.** A member node was paused for 2.6 s at each close. Every batch was final after 2.2 s. A member that stayed dead delayed only one batch.

**Cause.** The ledger marks a member that misses a call as absent, and its node sends `ReportReady` as soon as it runs again.

**Fix.** After two misses the leader gives the member a quarter of the timeout in most batches. See [funding-timeouts.md](../funding-timeouts.md).

**Tests.** `member_that_keeps_missing_the_timeout_gets_a_whole_one_ever_more_rarely` and `delay_of_the_network_counts_against_no_member` in kairn-coordinator, and `member_that_reports_ready_and_never_answers_delays_few_batches`.
