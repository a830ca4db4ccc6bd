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

## Not restored

- **W3.** On real processes, members leave a follower that lags, so the sizes of the two groups depend on the scheduler. The strict form cannot be
  deterministic there. `fault_record_separates_the_members_of_a_killed_follower_from_the_others` has all its assertions in simulated time.
- **W6.** The probe member's opening command has no idempotency key, so after a restore the checker cannot know whether it should have applied. The strict
  form needs a key for it, and there was no time to run the seeds with one. Until then, no fault overlaps the opening caps.
- **W7.** The drain's slowest answer includes a linearizable read of the sequence, long after the last fault, and carries over 1% of the trades. A p99 that
  includes it measures that read. The 50 ms apply to the whole load, and 100 ms to every answer, which the earlier form did not bound.

## Planted defects

Every planted defect is caught by the random seeds. `no-rejoin` is no longer caught by the run with only `old-disk`, so `experiments/planted-defects/run` fails. The cause has not been traced.
