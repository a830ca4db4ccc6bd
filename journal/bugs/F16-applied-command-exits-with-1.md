# A command that had applied exited with 1

Status: fixed

**Found by** three models: testing the clients, recording requests under faults, and checking library assumptions.

**Symptom.** `withdraw` with its output on a full disk, `funding stop` or `rotate-key` with a lost response, `agreements` with a failed read afterwards, and `submit` with a
failover between two requests all exited with 1 and `"is_outcome_unknown": false`. A script that retried withdrew twice. SIGTERM gave no exit code 3 for most commands.

**Cause.** 1 was the default, and each command had to mark its own unknown outcomes. Every unmarked path was wrong.

**Fix.** `Client` and `ApiClient` report each write, and each definite rejection, to a `WriteObserver`. `exit.rs` holds the only one, and gives 3 for any error
once a write is unaccounted for. A command can only opt out, with `DefiniteFailure`, after it has printed each row's result. The first write installs the signal handlers,
for every command. A failed connection counts as a rejection, which replaces the status request that used to precede each command.

**Cost.** A step that fails after an applied change, such as the wait of `remove-replica`, now exits with 3 although its message says that the change applied.

**Tests.** `crates/kairn/tests/command_line/member/outcomes.rs`.
