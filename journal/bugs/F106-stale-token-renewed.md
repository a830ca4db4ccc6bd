# F106: a waiting client sent a stalled request again with a new order token

Status: fixed

A model testing the clients found it. A `funding resume` stalled across a restart, got `stale_order_token`, was sent again, and lifted a stop that had been confirmed meanwhile.
A stalled `promote` undid a failback in the same way.

**Cause.** Both clients replaced every stale token, which moves the request behind all later ones.

**Fix.** Only a submission replaces its token. Any other write fails. So that this happens only after a restart or a takeover:

- A token stays valid across the epochs that the node claims by itself: its start, a key rotation, and the activation of rules 4 (`RequestOrder::record_epoch`).
- For a promotion's token the node asks the network for the epoch, because a standby's can be old.

The same tester saw a superseded `cancel` apply after a `release` and a further `hold`. The table of changes now also keeps the position of the latest other value.

**Rejected.** Replacing a token that is less than a second old. A restart and a stop fit into that time.

**Cost.** A hold, release, cancellation, cap, agreement or funding setting that has not applied when the node restarts now fails, and its caller must repeat it.
Python raises `UnavailableError`, or `OutcomeUnknownError` after a lost attempt. In an outage a promotion takes up to 5 s longer to fail.

**Tests.** `test_request_with_a_stale_token_is_not_repeated_with_a_new_one`, `token_keeps_its_position_across_a_key_rotation`, and
`delayed_command_or_funding_setting_is_superseded_by_a_later_one`.
