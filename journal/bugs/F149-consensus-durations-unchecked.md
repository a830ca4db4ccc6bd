# F149: the durations of `[consensus]` had no range

Status: fixed

A model testing the configuration files found that `election_timeout_ms` = 2^63 - 1 panics at the start, although a value out of range must be refused (S15).

**Cause.** Only `[tuning]` was validated, and the timeout is doubled for openraft.

**Fix.** `election_timeout_ms` is 50 to 600,000, and `heartbeat_interval_ms` at most half of it. With the default timeout, three idle replicas in simulated time kept their leader at a heartbeat interval of 270 ms,
and held 52 elections in 30 s at 350 ms. `min_prefault_bytes` is at most 2^40; a value above the machine's memory still gets the process killed.
`slow_disk_timeout_ms` is only slept for, which cannot overflow. `member.toml` and `gateway.toml` have no durations, and the ledger checks the parameters of `network.toml`.

**Test.** `consensus_durations_out_of_range_are_refused` and `min_prefault_bytes_out_of_range_is_refused`.
