# The known faults of 0.4.0, and their tests

## Problem

A review of release 0.4.0 (5af8ed3) listed 33 ways to lose data, give a wrong answer or stop a node. Each got a test with its fix, but many of those tests had never run
on 0.4.0. A test that passes before its fix shows nothing.

## Method

Running today's tests on the old executable is not enough: many fail there at an option or a type that did not exist. So `experiments/faults-on-0.4.0/tests.patch` ports them
to 0.4.0's source, and the `run` script beside it has the commands. A port keeps the test's name and inputs. It drops rules 4, and uses 0.4.0's way to allow a lost majority.
The tests marked *executable* needed no port, and ran unchanged against 0.4.0's executable. Each failure was read, to confirm that it is the fault and not the port.

A test is cited with its crate, or with `python` for `clients/python/tests`.

| | fault | test | run as | result on 0.4.0 |
|--:|---|---|---|---|
| 1 | Repairing replicas in turn loses history | `replica::erasing_each_replica_once_the_previous_one_serves_keeps_all_history` | port | Replica 1 serves without batch 1. |
| 2 | A deleted archive goes unnoticed | `replica::deleted_archive_is_filled_again_without_a_read` | port | The archive is not filled again. |
| 3 | A machine image with its resume file | `consensus::replica_from_a_machine_image_waits_for_the_holder_of_later_entries` | port | Two different entries are applied at index 7. |
| 4 | A stalled node repeats a command | `member::stalled_node_does_not_repeat_a_command_that_its_replacement_applied` | port | 200 withdrawn, not 100. |
| 5 | A half-copied member disk | `member::retry_applies_once_on_a_disk_whose_checkpoint_is_newer_than_its_outbox` | port | 200 withdrawn, not 100. |
| 6 | A repeated deposit file | `kairn::repeated_deposits_credit_once_under_rules_3` | port of its first step | 4 credited, not 2. |
| 6 | A deposit repeated after SIGKILL | `kairn::a_deposit_that_is_repeated_after_sigkill_credits_once` | port | The balance never equals the sum of the deposits. |
| 7 | A repeated key with an ambiguous id | `python::test_repeated_key_gets_its_result_after_the_id_became_ambiguous` | executable | Exit 1: "exists on several dates". |
| 8 | A repeated key of a released hold | `member::repeated_key_of_a_released_hold_does_not_keep_a_matched_trade_pending` | port | The trade stays pending. |
| 9 | A counterparty's typo | `member::conflicting_submission_holds_the_trade_of_the_counterparty` | port of the default case | 1,000,000 units are delivered for 1. |
| 10 | 2,049 unmatched trades | `member::only_the_unmatched_trades_wait_however_many_there_are` | port | The matched trade waits too. |
| 11 | A stop just after the freeze | `member::nothing_is_paid_after_a_stop_that_is_confirmed_just_after_the_freeze` | port | 10 paid, not 0. |
| 12 | A stale stop on an old disk | `member::old_disk_does_not_restore_a_stop_that_was_lifted` | port | Funding stays off. |
| 13 | One id on two distant dates | `member::trade_id_on_two_distant_dates_needs_the_date` | port | `hold` succeeds without the date. |
| | Commands out of order | `ledger::lower_sequence_never_overrides_a_later_setting` | port of the batch cap | The replaced cap settles the trade. |
| 14 | A wrong clock resets the daily limit | `member::daily_limit_holds_while_the_clocks_of_the_replicas_are_a_year_ahead` | port | 60 paid under a limit of 30. |
| 15 | A wrong clock moves the ledger's date | `replica::wrong_clocks_of_the_leader_and_a_follower_do_not_move_the_schedule` | port | Batch 5 closes a year ahead. The test ends there, before its trade at batch 150. |
| 16 | A cursor from before a restore | `python::test_cursor_of_an_abandoned_history_gets_an_error` | port | No error. |
| 17 | A restored network is not paused | `kairn::a_restored_cluster_is_paused_so_that_a_lost_cancellation_can_be_repeated` | port | The trade is no longer unsettled when its cancellation is repeated. |
| 18 | A standing `allow_lost_majority` | `kairn::the_permission_to_lose_a_majority_is_visible_and_applies_once` | port | The network serves after a second loss. |
| 19 | A replica missed a restore | `replica::replica_with_an_abandoned_history_stops_although_no_peer_has_its_last_batch` | port | It keeps running. |
| 20 | A date with a time | `python::test_trade_date_with_a_time_is_rejected` | executable | Both are accepted. |
| 21 | A padded id | `python::test_trade_id_with_outer_spaces_is_rejected` | executable | It is accepted as another trade. |
| 22 | A BIC with `XXX` | `python::test_bic_with_the_primary_branch_code_is_the_same_member` | executable | Both trades are rejected. |
| 23 | One id for two unrelated pairs | `ledger::trades_with_one_id_conflict_only_if_they_share_a_party` | port | The second pair gets `ConflictingTerms`. |
| 24 | A replaced name in a statement | `python::test_statement_with_a_replaced_name_fails` | executable | A replaced ISIN or BIC verifies. |
| 25 | A `currency` column | `kairn::a_column_that_contradicts_its_trade_refuses_the_file` | port | Exit 0. |
| 26 | Ids that a spreadsheet rewrote | `kairn::mangled_or_repeated_identifiers_refuse_the_file_with_their_lines` | port | Exit 0. |
| 27 | A truncated file | `kairn::control_totals_reveal_a_truncated_file` | port, without the new options | Exit 0, against the file's own total. |
| 28 | Idle connections | `python::test_idle_connections_beyond_the_descriptor_limit_are_closed` | executable | The replica exits with "Too many open files"; the member API stops answering. |
| 29 | A stalled upload | `python::test_stalled_upload_delays_no_other_submission` | executable | The other submission times out. |
| 30 | Oversized requests | `python::test_too_many_trades_are_refused_in_bounded_memory`, `python::test_huge_string_is_refused_without_an_echo` | executable | A peak of 1,610 MiB; a long 400 in place of a short 413. |
| 31 | A large entry on a slow link | `consensus::commits_a_large_entry_on_a_slow_link` | port, with the bandwidth limit of the in-memory network | It does not commit. |
| 32 | Old suspicions depose a leader | `consensus::followers_that_once_suspected_the_leader_keep_it_when_one_link_breaks` | port | The leader is deposed. |
| 33 | Self-repair after a package upgrade | `kairn::a_replica_restarts_itself_after_its_executable_was_replaced` | port | The replica does not start again. |

A second model repeated both sides. All 26 Rust tests and 14 Python cases fail on 5af8ed3, and pass on 01cbc6c. At first the port of fault 16 only ended with an error, because
0.4.0 lacks its fixtures. The script now copies them, and that test fails as the table says.

## The limits of earlier reviews

These come from [review.md](review.md), [safe-defaults.md](safe-defaults.md), [rejoin.md](rejoin.md) and [review-0.5.md](review-0.5.md). "Stated" means in [docs/guarantees.md](../docs/guarantees.md).

| limit | now |
|---|---|
| One namespace of trade ids; a missed restore; SIGKILL of `deposit`; a standing `allow_lost_majority` | Fixed: faults 23, 19, 6 and 18. |
| Fences that read the stream; holds known from one replica; unaudited retry slices; terms compared by xxh3 | Only under earlier rules. Rules 4 have keys and matching in the ledger, and no slices. |
| Holds that 0.1.0's policy made stay held | Kept. Nothing settles by it, and `kairn pending` shows them. |
| Strangers' TLS handshakes | Kept. It affects only progress. |
| SIGKILL of a member's command without `--idempotency-key` | The command now prints its generated key first. With `--json`, the limit is stated. Two equal withdrawals are legitimate, so only the caller knows which is a repeat. |
| Every holder of an entry returns with an old disk; a memory image | Stated, as A1 and A2. No evidence remains. |
| A padded id of 0.4.0, repeated without its spaces | Stated. The index has only hashes, so the ledger would have to try up to 1,300 paddings of each id. A member node could find them in its stream, but would have to refuse trades until it had read five days of it. |
| A deposit from a second machine before rules 4 | Stated. Rules 3 store no reference. Refusing every deposit that the journal cannot vouch for would refuse the first one after each upgrade. |
| All machines replaced within seven days | Stated. Whatever marks a first start is on those machines. The empty network has no member, so it gives no wrong answer. |
| A closed batch settles during a restore's pause | Stated; see [pause-and-rewind.md](pause-and-rewind.md). |
| A member colludes with a gateway or the leader | Stated, as A6. The only fix is that every replica verifies every signature, which [costs a fifth of a follower's core](signatures.md#result). |

## The runbooks

`tools/rehearse_runbooks.py` follows each runbook in turn. Before it, no record showed a run on real processes of a replica's move to a new address, of damaged snapshots on a majority, or of a lost majority whose backup is
newer than its last disk. All worked. It found one gap: after a restore that undoes a rotation of the operator's key, `kairn status` sees no replica, and the runbook asked for it before the old key was back.
