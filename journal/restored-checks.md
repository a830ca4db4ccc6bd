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
  Six runs at a load average over 100 each had 12 to 20 members in both groups at the first attempt. Waiting inside the fault for both groups was rejected: the load ends meanwhile, so it is no more deterministic.
- **`*.rejected` in the promise check.** It ignored every file with that suffix. The former rule, that no abandoned chunk remains, cannot hold, because a replica must keep them as evidence.
  Each must now be there exactly once, in `history`, under its batch's name. The check then removes the new chunks of those batches, restarts the replica, and repeats both audits and
  the search. Two replicas rejoined and passed, one after a purge, in a run with `snapshot_interval_batches = 30`. With 5, on a busy machine, all three that returned had a later snapshot, and stopped.
- **A delayed instruction and a withdrawn trade.** The fix of F159 dropped that test, because the ledger now rejects the later submission at once. Behind a full window the row still waits, so
  `repeated_or_delayed_instruction_does_not_withdraw_a_later_submission` has the former assertions again. It fails without the order check in `QueuedTrades::find_rows`.
- **The last step of F115's test.** The fix of F160 made it erase replica 2 in every case, which hid what happens without that. An empty or absent replica 2 again needs no such step. With an image from before
  every restore the replicas must wait, because their reports are those of a rehearsal's disk beside the only real copy. The test asserts that wait and its message before it erases the disk.
- **A restored copy's client (F148).** The test ignored failed commands, and a client that turns to the running network fails, with `signed before a loss of data`. Each command must now succeed and change
  the copy's ledger. That fails with a client that prefers a ledger's address that answers, and passed in 16 of 16 runs without it, four of them after a stall of all the copies.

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
| F117 | The ledger accepts the activation; `SetParameters` follows the active rules; the command checks first. | failed, for each |
| F134 | The exhaustive pass | The test of all subsets failed. |
| F135 | `status` has the rules; it warns. | failed, for each |
| F141, F146, F162, F177, F194 | The whole fix | failed, for each |
| F149 | The ranges of the two durations | failed, for each |
| F149 | The range of `min_prefault_bytes` | No test reached that. `min_prefault_bytes_out_of_range_is_refused` failed. |
| F163 | A count after other words; a named approval | failed, for each |
| F174 | No message makes a process enter an epoch. | It had no test of its own. Both new ones failed. |

## Tests that failed once on a busy machine

Only the second failure left a message. Six or eight copies of each test then ran on one core at the lowest priority.

| test | cause | change |
|---|---|---|
| `bench_settles_everything_while_old_history_is_read` | It failed in 4 of 6 such runs. The fault reads from one replica with one attempt, so any election or slow quorum read ended the run. | The fault retries, and reports how often. Each retry needs a further term, so a replica that fails a read outside an election ends the run, as before. That passed in 6 of 6 such runs. It lasts until a statement has been read. In the simulation it must need no retry. |
| `the_operator_maintains_the_directory...` | It required a refusal within the 2 s for which `status` waits, as documented. | It repeats the command while no replica has answered. Any other message fails. |
| `a_backup_of_abandoned_trades_is_not_replaced...` | **Not reproduced**, in 36 runs on four shared cores. It started the members before the restored replicas served, against the runbook, so [a second epoch](bugs/F138-one-recovery-begins-two-epochs.md) could stop them. | Every test that restores a cluster now waits. |
| Four tests of `kairn-member` | Two test processes chose the same free ports for their members. With six at once, 11 of 18 tests failed so. | A bound UDP port reserves each, as in the harness. None of 18 failed. |
| `statements_of_two_dates...` | Its first trade had to settle within 4 s of the start, before midnight. That failed in 16 of 16 runs on one core, beside a busy disk. | The clock moves to a second before midnight once the trade has settled. None of 16 failed. |
| `trades_beyond_the_quota...` | The start on an outbox of 4.9 million rows took over 60 s, in 3 of 3 runs on one busy core. No promise bounds that time. | That wait first got 600 s, which a start ten times slower passes. It has 60 s again, without the time that its threads waited for a core (`schedstat`). A start of 113 s on a shared core, 98 s of them such waits, passed, and one that SIGSTOP delayed by 75 s failed. |
| `token_keeps_its_position...`, `batch_is_in_the_statement...` | Apart from the ports, they failed only in one run on one core, in which other processes' syncs took about 10 s. | None. They passed in 16 of 16 such runs without that stall. A timeout now names its wait. |
| `a_repeat_completes_an_interrupted_backup...` | It required an empty standard error, but a backup reports its progress after 2 s. | Only lines of progress may appear. |
| `removal_is_refused_if_the_signers...` | An earlier guard refused the command, because too few replicas served at that moment. | It repeats the command while that guard refuses. Success, or any other message, fails. |

On one core at the lowest priority, replicas lose their majority for over 10 s, and any command of any test can time out. That was left as it is.

## Rules 4 against release 0.5.0

Two clusters ran under rules 4, one with a majority of each release, and with member nodes of both. The log had a backlog, holds, cancellations, conflicts, an agreement's limit, a suspension,
an absent member, a reached quota, a full batch in a pause, a restore, and clocks that moved past the retention window and back. Before the restore, each replica restarted with the other release. After each step all three replicas had built a snapshot
with one digest, 59 in all, and none disagreed with a certified result. Both releases' audits of each replica's history were equal.

The comparison failed for each of three planted differences: the backlog's rules 5, a repeat that needs no room under a quota, and one more section in the snapshot.

## Planted defects

The 200 random seeds once missed `postponement-lost` and `unsealed-page-accepted`. No protection masked either: the faults rarely met their conditions, and any change of timing draws a new set of seeds.

| defect | why it was rare | change | of 200 seeds |
|---|---|---|---|
| `postponement-lost` | The command must be in the log at the close, and not yet applied, which lasts a few milliseconds. 16 runs of that fault alone caught it 4 times in over 400 injections, and the random seeds have 126. | The fault slows the logs' syncs around the close. | 16 catch it. |
| `unsealed-page-accepted` | It was one of eight forgeries under `Lie`, it needs a page with events, and a member leaves a gateway at the first forgery. | The misbehavior `Omit` does only that. | 6 catch it. |

`no-rejoin` once escaped the run with only `old-disk`.

No newer protection masked it: the patch removed only a part of Rejoin. It lowered the log floor, but the replica still waited for a leader or for every peer, and that wait is what `old-disk` attacks.
Only 3 of 600 seeds caught the rest, so about one set of 200 in three would miss it, and any change of the timing draws a new set. The patch now skips the wait too, and 174 of 200 seeds catch it.

## Two gaps of the harness

Five of 4,000 new seeds, from 31000000, failed. In four, a member node held a trade for a queued, conflicting row, which the checker took for a command that nobody had requested. It now applies that hold.
At first it accepted any such hold without an idempotency key, so a node could have held any trade unnoticed. Now the record must show that the member sent other terms for each of those trades; the harness
keeps that record whatever happens to the node's disk. `hold_that_a_node_sends_by_itself_needs_a_conflicting_row` reaches the hold through a quota, which no seed sets. In the fifth, a restore lost the probe member's only `ReportRules`, so the
activation was rejected for ever. The harness now repeats that report. It does so only for the probe member, whose node is a standby, so a node that omitted its own report would still fail the run.
