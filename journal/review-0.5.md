# Review of rules 4, the repair of history and the new harness

A model that wrote none of the code reviewed the change from 0.4.0 (5af8ed3) to 5d1c7fd. A verdict comes from reading, unless it names a run.

It read both harnesses, the changes to existing tests, the ledger's admission, commands and snapshots, the member's roles, outbox sender and funding,
the replica's repair, queries and leader, Rejoin, the clock, the connection limits and `deposit`. It did not read the auditor's source, most of
the member's books, the statement verifier, the trade decoder or the checks of input columns. It did not run the fault tests against 0.4.0.

## Replaced tests

| test | change | verdict |
|---|---|---|
| `damaged_replica_does_not_vote_for_a_stale_log` | The stale replicas are isolated, not restarted. | As strict. They stay voters, so only the damaged replica's refusal prevents a stale leader. |
| Three tests in `guards.rs` | Two rejoin through passive peers. The third sets a vote floor in place of a restart. | As strict: the assertions are the same. A restarted replica can no longer vote without floors. |
| `restarted_processes_resume_without_the_dead_replicas` | Deleted. | Right. It required the unsafe shortcut, and a new test requires the opposite. |
| `appends_refer_to_no_bundle_while_a_replica_runs_the_first_release`, Python's `test_models.py`, the backoff of one chunk | Deleted with their code. | Right. The backfill's new backoff has no test of its times. |
| `leader_with_a_fast_clock_freezes_once_per_interval`, and its slow twin | Replaced. | Stricter: the scheduler's common test clock is now wrong, and `clocks.rs` runs replicas. |
| `restore_without_third_replica` | The restart without `lost_replicas` comes later. | As strict. |
| The ledger's fuzz | 600 entries in place of 400, and the new commands. | Stricter for rules 4. Rules 3 get 150 entries in a quarter of the seeds, and the comparison with 0.4.0. |
| Three expectations of the ledger | A member may send `ReportRules`; `OwnNotAuthorised`; the retention floor in place of the count of indexed dates. | Each follows rules 4. `rewind_never_accepts_a_date_whose_ids_were_dropped` covers the dropping of dates. |
| The auditor's padded id | Rejected only with the conflict flag. | As strict: it checks both cases. |
| `rewind-clock` on the command line | Repeats the command until the clocks have been read. | Acceptable. The ledger's test shows that one command is enough. |
| `resends_the_outbox_after_a_power_loss` | Repeats the unanswered withdrawal with its key. | As strict for the new contract, in which only trades are stored. The contract is narrower. |
| `corrupt_checkpoint_is_rebuilt_and_a_failed_sync_stops_the_node` | Waits for the failure first. | As strict. A command no longer syncs. |
| Tests of `requires_own_record` and of the fence | Pinned to rules 3; rules 1 dropped. | Right: that code runs only before rules 4, and refuses rules 1. |
| Two tests of idempotency keys in `trust.rs` | Pinned to rules 3. | **Weaker**: the default rules lost both cases. They should run under both. |
| `a_batch_that_no_replica_has_returns_from_a_backup` | Stops the replicas before it removes the chunk. | The test was wrong, and the replacement is as strict. See below. |

The last change rested on a guess, so the review ran the original steps, and looked at the disks some seconds after the removal:

| | the chunk had been read | it had not |
|---|---|---|
| Real processes, read by `backup` | back on all replicas, with the same bytes, in 5 of 8 runs | 0 of 4 |
| Simulated time, read by an auditor | back in 3 of 4 | 0 of 4 |

A replica keeps eight chunks open, and can supply one until its next listing, up to a second later. In the other real runs, `status` reported the loss.

## The harness

Every check of the replay, the batches and the summaries is kept, and the simulation now gets all of them. These became weaker;
[testkit.md](testkit.md) says which were then restored.

1. A simulated empty or old disk kept `data.served`, so a blank machine was never simulated.
2. No plain `Deposit` was sent under faults. A reference hides a command that applies twice.
3. No seed had rules 3 or `requires_own_record`. None activates rules 4 under faults.
4. During overlapping faults, any error counted as a minority's refusal, and no counter showed that one had occurred.
5. `random_faults_violate_no_guarantee` no longer required that its load met the cases that the checks are for.
6. The same seeds cover 37 kinds of fault in place of 21, so most old kinds struck about 43% less often.
7. After wrong clocks on a majority, the schedule was not checked at all.
8. A rejection for an agreement or a suspension passes if the pair was ever limited or suspended. A policy's delivery caps were not checked.
9. The order in which a member books batches, and the order of summaries, were not checked.
10. Probes are half as frequent or less, and the directed tests have fewer repeats and changes of cover.
11. No run on separate machines drains the mixed workload, or reads trades during the run.

## Faults

Each of the 33 known faults of data loss, wrong results and stopped nodes has a test with its kind of input that asserts its expected value. The differences:

- Repair in turn has 60 batches and a slowed copy, in place of 17,280 batches.
- For a deleted archive, the repair and the inventory are asserted, but no test reads the metric while chunks are missing.
- The swapped quantity and amount are tested under an unlimited agreement.
- The refusal of 2.2 million trades may take up to 512 MiB.

## The gaps that the authors named

| gap | verdict |
|---|---|
| Copied chunks are not checked against the certificates. | No fault while replicas only crash: checksums and log indexes are checked, and only a peer that has caught up supplies history. Worth closing. |
| A restart drops the chunks after the snapshot. | No loss: the log writes them again, and the replica does not report serving until then. It has fewer copies meanwhile. |
| The operator's view of a node has no test. | Correct. Added `operator_reads_only_the_reported_rules_of_a_node`. |
| Before rules 4, deposits rest on a local journal. | A real limit: a second machine or a lost journal credits twice. Rules 3 cannot store a reference, so activate rules 4 soon. |
| Padded ids are rejected only in flagged groups. | Acceptable. The member API and `submit` refuse them anyway; only a program that signs its own groups can omit the flag. |
| A closed batch settles during the pause. | Correct. Its result was fixed before the backup, and a cancellation would have been rejected. |
| A member can learn that its counterparty uses an id. | It follows from ids being unique per party. It needs an agreement, shows no terms or third party, and each wrong guess is a trade that the counterparty sees. |
| The idle timeouts have no tests. | HTTP's have. The client's share their function with the tested copy of the log, and have none of their own. |
| The seven days after the genesis have no test. | Correct. Added `empty_machines_start_a_network_only_within_seven_days_of_its_genesis`. Within those days, replacing every machine does start an empty network. |
| `Settle` is not repeated, without a test. | Correct: a failed proposal is repeated, and an ignored one would be ignored again. Still untested. |

## Other findings

- **A trade can settle twice across the upgrade.** 0.4.0 accepted `"T1 "` over HTTP. Its resubmission now gets "remove the spaces", and `"T1"` is a second trade.
  The back office must first look the trade up under its old spelling.
- Two copies of one member directory have the same node id. If one is stopped before it learns of the other, its restart takes over again. Only one acts at a time.
- A wrong guess: an unsent journal entry seemed able to share its sequence with an equal deposit, and so to count as credited. The test for it,
  `an_unsent_journal_entry_is_not_confused_with_an_equal_deposit`, passed at once, because each process skips a random number of up to 2^19 sequences.
- The review found no input that reaches an assertion, and no difference from 0.4.0's results before rules 4.

# Review of gateways and the outbox

A second review covered 20db45e to 36f0da9. It read the pair keys, the keyring, the replica's relay and gateway services, the gateway's intake and feed,
most of the client, the outbox and the start from a signed checkpoint. It checked the X25519 derivation against the source of the two curve libraries.

**It did not read** the carried backlog in netting, ledger and books, history's format 2, the packed index, the validation of copied chunks (5f6acc8),
the leader's flow control (635cd98), the gateway's routing, or the source of blake3 and aws-lc-rs. Nobody but their authors has reviewed the first five.

## Findings

- **A gateway could read replies.** A replica sealed each for the key in the endorsement, which the gateway chooses. The key must now be the signer's
  current one, or verify the command's signature. The test is `reply_is_not_sealed_for_a_key_that_the_gateway_substitutes`.
- The leader queues a gateway's unverified commands under any member's name. Whether that can make a member miss a funding call was not tested.
- No way was found for one faulty party to apply an unsigned command, forge a reply or a page, or make replicas disagree.
  A member and a gateway together can make them disagree, as the manual says.
- No loss, repeated application or reachable assertion was found in the outbox or the start from a checkpoint.

## Replaced tests

| test | change | verdict |
|---|---|---|
| `stays_and_rarely_hedges_while_every_replica_is_slow` | No copy is allowed, in place of 25. | Stricter. |
| Two tests that a hedge recurs, and the pacer's congestion tests | Deleted with their code. | Right. |
| Three tests that a client leaves a lagging replica | Deleted. | **Weaker**, as the product is: a client left a replica with 300 ms of delay within 60 ms, and now stays. |
| `leaves_a_silent_replica_within_five_ticks_if_the_standby_drops_the_hedge` | Deleted. | Right for the hedge. `failover.rs` has no bound of five ticks in its place. |
| `reports_the_replica_that_receives_its_commands` | Kills the replica, in place of a delay. | As strict. |
| `signs_few_groups_during_an_outage_and_the_next_as_soon_as_it_ends` | A node's test bounds the groups across an outage and a power loss. | Stricter on loss. It no longer bounds the delay of the next group. |
| The auditor's retry tests | Pinned to rules 3; rules 4 report `WrongFundingCall`. | As strict: the same tampering is detected. |
| The harness's directed faults | Run with and without gateways. | Stricter. |
| `checker_detects_disks_that_lose_synced_writes` | Removes a restore from the record. | **Narrower**: it shows that the checker reports lost trades, but no disk loses a synced write, and earlier pages are removed. |
| `spread_out_run_passes_only_with_every_summary_and_record` (8e1b2c3) | Also removes `data.served`. | As strict: only the setup changed. |
| The same test, as proposed next | `load merge` gets `--allow-rolls`. | **Weaker** if the merge refused rolls before. It should allow only the crashed member's. |
| `stopping_each_follower_in_turn_barely_delays_acknowledgements`, as proposed | The p99 omits the drain. | **Narrower**: the limit of 50 ms stays, but nothing asserts that the faults end within the 13.9 s that count. |
