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

# Review of the backlog, format 2, flow control and routing

A third review, by a model that wrote none of the code, covered c281109. It read the carried backlog in netting, the ledger, the books and the auditor;
the packed index, the trade tables and the validation of copied chunks; the start from a signed checkpoint; flow control; and the gateway, the relay and the client's
submission. It did not read readmission, the outbox, or the auditor's checks of statements.

## Findings

No input was found that loses data or makes replicas diverge. Each finding has a test that failed before its fix.

| finding | before the fix | test |
|---|---|---|
| A gateway that sent heartbeats, but granted no HTTP/2 window, blocked a member's commands for ever. Only a command that the connection had taken counted as unanswered. | a timeout after 20 s | `member_leaves_a_gateway_that_sends_heartbeats_and_reads_no_command` |
| A gateway that sent two bundles with one id made every follower fail to rebuild the entry. That delayed all members, for two small messages. | 424 ms for another member's trade | `two_bundles_with_one_id_delay_no_other_command` |
| The leader decoded a bundle's endorsements as one list, whatever its number of commands. | 192 MiB for 1 MiB of input | `bundle_of_absent_endorsements_allocates_no_more_than_its_length` |
| A member accepted a gateway's `SubmitResponse` of up to 1 GiB, which can decode to 32 times that. | accepted | `member_ends_the_call_of_a_gateway_whose_response_is_oversized` |
| The books listed a member's agreement with itself, which the ledger ignores. | the two lists differed | `restarted_books_equal_running_books_across_the_activation` |

The first was found by accident: the mock gateway for the fourth ignored its requests.

## What the code assumes of its libraries

| assumption | source | verdict |
|---|---|---|
| A commit notice can be dropped from an append stream. | openraft 0.10.2, `inflight_append_queue.rs` | Holds. A reply is credited with the earliest sending time at its log id, so no read is confirmed by a message that was never sent. |
| The connection pulls a request when it has room. | hyper 1.13.1, `PipeToSendStream` | Holds, and it pulls none while the peer grants no window. That was the first finding. |
| A message limit bounds memory. | tonic 0.14.11, `codec/decode.rs` | Only of the encoded message, whose announced length it reserves. That was the fourth. |

## Random tests

| input | seeds in the suite | seeds in one longer run |
|---|--:|--:|
| Bundles, statuses and feed commands, sent to running replicas; a member's requests; the decoders of entries and link updates | 300 | 20,000 |
| Events of rules 4 and checkpoints, 300 mutations a seed, with a bound on allocation | 4 | 200 |
| Books that restart, across the activation, with mutated commands | 12 | 1,000 |
| The ledger's random entries; its random backlogs | 100; 20 | 3,000; 1,500 |

Cursors get boundary values and malformed text. Every byte of a packed run's summary gets nine values under a corrected checksum.

Random backlogs are too small to reach the bulk retry, the flood rule or the limit on visits. In a copy of the source, those thresholds were lowered to 12, 3 and 6,
with 2 probes. The ledger's model and its restored twin then passed 300 seeds of both tests, and the auditor 1,000 histories.

## Changed tests

| test | change | verdict |
|---|---|---|
| `keys.rs` | Waits for a linearizable read in place of `status`, and passes `--allow-lost-majority`. | As strict: only the setup changed. |
| `runs.rs` | `load merge --allow-rolls`. | As strict as 0.4.0, whose merge allowed rolls. All 1,600 trades must still settle. |
| `trust.rs`, the two tests of keys | Run under rules 3 and 4. | Stricter. |
| `trust.rs`, the restore that loses a counterparty's trade | The test got a snapshot, and without one the restart must now fail. | **Weaker**, as the product was. |
| `test_settlement.py` | Passes `mode="trusted"`. | As strict. It follows the changelog's upgrade step. |
| bdd4c6f, the tests of slices | Moved to `retry_slices.rs`, and pinned to rules 3. | As strict: nothing else differs. |
| bdd4c6f, the books' random test | Any two reasons for an own shortage counted as equal, and rules 3 were no longer run. | **Weaker; restored.** Rules 3 are exact again, and rules 4 may not confuse cash with securities. |
| bdd4c6f, the ledger's quota test and model | A quota of 12 in place of 3; exclusion is recomputed. | As strict, since a pair gets a quarter; stricter. |
| 1bdaf56 | More forgeries; a lost `Withdraw` must be detected; another member's statement fails on its names. | Stricter, except that the last no longer reaches the Merkle proof. The books' tests cover that. |
| 424233c | Restores the limit of 60 ms and the hedging tests. | As strict as 0.4.0. |
| The promise check's `FrozenPositions` | Covered only new trades. | **Weaker; restored** as far as events show: the carried count and cash, and that each retry is carried. |
| `checker_detects_disks_that_lose_synced_writes` | See the second review. | **Weaker.** |

# Review of the last changes, and of the gateways' authentication

A fourth review covered c281109 to 65db052. The model that did it wrote only the fixes below, which no second model has read. It read the packed log records, the derived `TradeReceived` events and the trade tables;
the summary of terms; the commit point; the changes to netting; the outbox; the splitting of a submission's body; the statements with gaps and their verifier; the
manifests with endorsements; and the transport of `kairn-api`, `kairn-http` and `kairn-consensus`. It read the authentication again from the member's tags to the opened page.
It did not read the console, most of the command line, the CSV reader, or most of the process harness. It did not open the source of openraft, tonic, hyper or rustls.

## Findings

Each has a test that failed before its fix.

| finding | before the fix | test |
|---|---|---|
| **A rejected trade settled.** A back office that is told `queued` repeats the trade, as the Python client does by itself. The repeat could overtake the first copy, and be rejected, before that copy was accepted. 4a187be covered only a crash. | the rejected trade settled | `resubmission_after_a_timeout_does_not_overtake_the_queued_trade` |
| **A cancellation reached another trade.** The promise check found it. A node sent a command again after a restore, when its trade number belonged to another trade; or the restored ledger rejected it, which used up its key. | wrong in 7 of the check's 8 runs, and then in none | `command_from_before_a_restore_affects_no_other_trade_and_leaves_its_key_unused` |
| A gateway's forgeries in a member's name filled that member's lane at the leader, also when the member did not use the gateway. | 3.6 s for one command, against 56 ms | `gateways_forgeries_in_a_members_name_do_not_delay_its_own_commands` |
| A gateway that had one authentic refusal of a command could repeat it for ever, and the member stayed. | a timeout | `gateway_that_repeats_an_authentic_refusal_delays_a_trade_by_under_two_seconds` |
| A member and a gateway together can make replicas disagree. This is **still true by default**; `verify_all_signatures` excludes it. | a restarted replica never rejoined | `verify_all_signatures_keeps_replicas_equal_when_a_member_and_a_gateway_collude` |

- **The outbox.** The first fix lacked a wake-up when a caller left, so a blocked group was neither signed nor stored. `old_disk_sends_no_unsigned_trade_that_was_since_rejected` caught that.
  Two requests that overlap in time can still overtake each other, and each then gets the answer of its own copy.
- **The restore.** Ending every node epoch at `BeginEpoch` would not do: a rebuilt node claims an epoch that the lost history had used, and an old node signs its commands again.
  So the node signs the history epoch with each command that has trade numbers or a key. Rules 3 cannot check that, and a program that signs its own commands may omit it. Operators' and issuers' commands have none.
- **The lanes.** A first design kept one share for each member, and served its sources in turn. Forgeries would still have used that share. With a lane for each pair of member and gateway,
  a member that uses several gateways gets several shares. A burst of forgeries showed only 76 ms, because the client's hedge replaced the dropped command; the test needs a lasting flood.
- **The refusal.** A log index in each sealed reply would not do: the gateway can collect thousands of refusals while they are true, and hand them out later.
- **The collusion.** A replica without a valid tag cannot know what the others concluded. A tag under one key for all replicas would let the leader forge. So some replica must verify before the command
  applies, which costs what the tags [save](signatures.md#result). The switch was not measured separately; it logs what `skip_endorsement` logs.

## What the code assumes of its libraries

| assumption | source | verdict |
|---|---|---|
| Single and batched verification agree. | ed25519-zebra 5.0.1, `verify_prehashed` | Holds: a canonical `s`, any decodable `R` and key, and the cofactor. |
| A short or forged sealed message is an error. | aws-lc-rs 1.20.0, `open_within` | Holds. |
| A malformed block cannot corrupt memory, also without default features. | lz4_flex 1.0.1, `block/decompress.rs` | Holds: that file has no unsafe code, and returns `OutputTooSmall`. |
| A set of assets does not depend on the order of a hash table. | fixedbitset 0.5.12 | Holds. `remove` panics beyond the set's length, and gets only members of the set. |
| A body times out only if the client is silent. | tower-http 0.7.1, `timeout/body.rs` | Not quite: an expired timer wins over data that is ready. A submission leaves its body unread for at most the 5 s of its look-ups and the decoding, against 20 s. |
| 256 pending resets keep a connection open. | h2 0.4.21, `proto/mod.rs` | The default is 20, as the comment says. |

## Changed tests

| test | change | verdict |
|---|---|---|
| `checker_detects_disks_that_lose_synced_writes` | Every disk loses its last 60 ms again. | Restored; as strict as 0.4.0. |
| `trust.rs`, the restore that loses a counterparty's trade | Needs no snapshot again, since the fork follows the commit point. | Restored. |
| The schedule's check | Computes each close exactly, also after wrong clocks. | Stricter. |
| Rejections for an agreement or a suspension | Checked against the state at the command's log position. | Stricter. The amount under a limit is still not recomputed. |
| A node's own holds and agreements | Excused only without a request key. | Stricter for keyed commands; `RequireMatch` and `SetAgreements` without a key are newly excused. |
| Runs with lost members or replicas | Only with an explicit count, and the verdict lists what was not checked. | As strict by default. `lost_record_hides_no_violation` is the control. |
| 8f2b44a, overlapping faults | A second restore is skipped before it takes the lock. | Stricter: only one ever struck, and the others no longer put the faults in series. |
| `runs.rs`; the probes | With and without gateways; every 200 ms in place of 500. | Stricter. |
| 1bd0934, `stopping_each_follower_in_turn_barely_delays_acknowledgements` | The p99 of 50 ms covers only the load, which must outlast the faults. No answer may take over 100 ms. | As strict for the faults, and the maximum is new. The drain may now take 100 ms. |
| 2c4bfa1 | Faults start after the opening caps are granted. | **Narrower** by the first round trip of a run. The test was wrong: it dropped the answer to a command that it could not repeat. |
| 10dcc47, `wrong-clock` | Skips a shift that forms a wrong majority only with a clock that was corrected under 2.5 s ago. | **Narrower**, as assumption A5 now is. The product was not changed: the leader still combines readings of different ages. |
| 5e79ed6, 41dfb91 | Chosen faults bring their rules; a node whose promotion failed gets no command. | As strict: only the setup changed. |
| abed5f0 | A faulty gateway has five times the weight in a seed. | Stricter for gateways; in those seeds the other faults strike less often. |
| bfd17bf, `member_funds_in_time_although_every_gateway_is_late` | Delays the gateways' links by 3 s, in place of misbehaviors. | Stricter: the old form passed without the fix that it tests. |
| c0da246 | The promise check requires a reason for a rejected hold, release or cancellation. | Stricter. |
| 7c73282, the ledger's `rewind_corrects_a_genesis_time_that_is_ahead` | Freezes at the close that the operator set, and not 10 s before it. | As strict: the assertions are the same. |

## Random tests

The proofs of statements and the manifests had no random test, and packed log records had one value for each offset. One longer run of each found nothing:

| input | cases |
|---|--:|
| Bundles, feed commands and a member's requests, sent to running nodes | 20,000 seeds |
| The decoders of bundles, entries, link updates and manifests | 400,000 |
| The proof of a statement with a gap | 30,000 |
| A submission's body, against serde_json | 1,000,000 |
| Envelopes of the log, the history and the index | 60,000 each |
| Trade tables; entries that are packed and unpacked | 600,000; 10,000 |
| Row formats and blocks of the index | 300,000 |
| Events of rules 4 and checkpoints; books that restart | 200; 1,000 seeds |
| The ledger's entries and backlogs | 2,000 seeds each |

The storage rows were run again after 3540759, which changed the packing of the log, the tables and the index.
The outbox's records, the stored carried positions and the commit point have none. They are read only from the node's own checksummed files.
