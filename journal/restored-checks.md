# Checks that had become weaker

Second readers found these in the fixes of 0.6.0 and in the records of 0.5.0. No product code changed.

## Restored

| check | what it had lost | now |
|---|---|---|
| The simulation's checker | It accepted `WithdrawalsBlocked` for any command, throughout a restore's pause. | A withdrawal of the pause is blocked exactly if it precedes `AllowWithdrawals`, which the `restore` fault sends halfway through. |
| The simulation's operator and issuers | They repeated a command after `WrongHistoryEpoch` without a limit. | Each repeat needs a further history epoch. |
| `promise_check`, standing caps | Only the period after the last loss of data had an exact check, and a cap that a loss revoked still covered debits. | Each period between losses counts from its own baseline, and each revocation must return exactly the undrawn cap. What is left at the moment of a loss has no exact check, because nothing reports it. |
| `promise_check`, cancellations | After any loss it released every incomplete cancellation, which would hide a spurious hold. | It releases only until every node has settled a batch of the new epoch. |
| `block_boundary_never_splits...` | The unescaped quote inside a field | It is back, in an extra column. |
| The trade index's crash tests | None reached the rewrite of small runs. | `crash_during_the_rewrite_of_small_runs...` fails the disk at each operation, for both causes of a rewrite. |
| Tags that a 0.5.0 leader logged | No test reached the replica's check. | `logged_tags.rs` writes them into the logs of stopped replicas. |
| U1, cached names after a key rotation | It never had a test. | `cached_names.rs` changes the history between the two nodes of one process. |
| W4, the gateway's resend | Nothing required a resend after 3 s. | `resends_an_overtaken_command...` requires it while answers are prompt. With slow answers the product waits longer, on purpose. |

`promise_check --seed 1` showed F104 in two runs of two before its fix: a replica had once started with a clock 30 days ahead.

## Restored later

- **W6.** Faults overlap the opening caps again, a backup too. The probe member's command has no idempotency key, and a key would not help under rules 3. If it was answered between
  the start of a backup and the restore, the checker now accepts it in the history at most once, with that outcome. `backup_may_start_before_the_opening_caps_are_granted` fails without that rule.
- **W7.** The p99 of 50 ms covers the drain again. It had measured one request of the probe member, with over 1% of the trades: 35 to 52 ms in eight seeds, against 36 ms for the load.
  That included the linearizable read of a free sequence, which no member node makes for a trade. The measurement now starts after that read. The two later limits stay.
- **W3.** The test on real processes again needs members, trades and batches in both groups. It cannot be deterministic there: a member rightly leaves a follower that lags, and the
  scheduler decides which does. So it takes the first of up to 20 runs that has members on both followers, and every run must be consistent.
  `fault_record_separates_the_members_of_a_killed_follower_from_the_others` is the deterministic form, in simulated time.
- **`*.rejected` in the promise check.** It ignored every file with that suffix. The former rule, that no abandoned chunk remains, cannot hold, because a replica must keep them as evidence.
  Each must now be there exactly once, in `history`, under its batch's name. The check then removes the new chunks of those batches, restarts the replica, and repeats both audits and
  the search. Two replicas rejoined and passed, one after a purge, in a run with `snapshot_interval_batches = 30`. With 5, on a busy machine, all three that returned had a later snapshot, and stopped.

## Tests that had never failed

Each part of a fix was undone by itself.

| bug | undone | result |
|---|---|---|
| F52 | The newest id of a key is chosen. | failed |
| F52 | The older id has no endpoint. | failed |
| F53 | A name has one lookup at a time. | failed |
| F53 | The last result is used. | The test would have hung. It now has a timeout, and failed. |
| F53 | Connections use the resolver. | No test reached that. `name_lookup_needs_no_thread_of_the_blocking_pool` failed. |
| F55 | Calls of the archive have their own threads. | The test would have hung. Its archive now answers after two minutes, and it failed. |
| F55 | A hung archive's batches count as missing; a start needs no archive. | failed, for each |
| F60 | A failed start looks for the new key again. | No test reached that. `a_member_starts_although_its_key_is_replaced...` failed. |
| F64 | Too many runs cause a rewrite. | failed |
| F64 | A larger setting causes a rewrite. | **Passed**, because the other cause followed. The test now counts the files after one insertion, and failed. |
| F103 | A rejoining replica ranks lowest. | failed |

## Tests that failed once on a busy machine

Only the second failure left a message. Six or eight copies of each test then ran on one core at the lowest priority.

| test | cause | change |
|---|---|---|
| `bench_settles_everything_while_old_history_is_read` | It failed in 4 of 6 such runs. The fault reads from one replica with one attempt, so any election or slow quorum read ended the run. | The fault retries, and reports how often. It lasts until a statement has been read. In the simulation it must need no retry. |
| `the_operator_maintains_the_directory...` | It required a refusal within the 2 s for which `status` waits, as documented. | It repeats the command while no replica has answered. Any other message fails. |
| `a_backup_of_abandoned_trades_is_not_replaced...` | **Not reproduced**, in 36 runs on four shared cores. It started the members before the restored replicas served, against the runbook, so [a second epoch](bug-F138-one-recovery-begins-two-epochs.md) could stop them. | Every test that restores a cluster now waits. |

On one core at the lowest priority, replicas lose their majority for over 10 s, and any command of any test can time out. That was left as it is.

## Planted defects

Every planted defect is caught by some run. The 200 random seeds now miss `postponement-lost` and `unsealed-page-accepted`, which the runs with only their own fault catch, so the script fails.
Their margins were thin, and restoring W6 drew a new set of seeds.

`no-rejoin` once escaped the run with only `old-disk`.

No newer protection masked it: the patch removed only a part of Rejoin. It lowered the log floor, but the replica still waited for a leader or for every peer, and that wait is what `old-disk` attacks.
Only 3 of 600 seeds caught the rest, so about one set of 200 in three would miss it, and any change of the timing draws a new set. The patch now skips the wait too, and 174 of 200 seeds catch it.

## Two gaps of the harness

Five of 4,000 new seeds, from 31000000, failed. In four, a member node held a trade for a queued, conflicting row, which the checker took for a command that nobody had requested. It now applies that hold,
and accepts it if it has no idempotency key. It does not check that the conflicting row existed, because a lost disk can take that row. In the fifth, a restore lost the probe member's only `ReportRules`, so the
activation was rejected for ever. The harness now repeats that report.
