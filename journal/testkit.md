# One test harness

## The problem

Release 0.4.0 had three harness crates and a workload module: `kairn-sim` (real processes), `kairn-dst` (the simulation) and
`kairn-verification` (the independent check). Together they had three workloads, three fault injectors and three checkers beside the
auditor. The simulation had the most faults and the weakest account model. The independent check had the strongest model, and never
crashed a member. The benchmark had neither holds nor withdrawals. Faults that needed two of these, such as a withdrawal during a
member's failover, survived 100,000 seeds.

## Options

| question | options | choice |
|---|---|---|
| One checker at 2,000,000 trades/s | (a) Run the full replay inside each member. (b) Keep only the digests. (c) Two depths that share the fold, the merge and the verdict. | (c). Neither of the others was built. (a) needs a hash-map entry per pending trade and party, which the digests avoid. (b) takes the list of a batch's trades from the member node's own books, and models no cap. |
| One body per fault | (a) A fault is data that each driver interprets. (b) A fault is a function over a small driver trait. | (b). With (a) each fault is still written twice. Disk faults use the product's `FileSystem` trait, so one function erases, copies or corrupts a real or a simulated disk. |
| A restore in a checked run | (a) Back up an idle network. (b) Back up under load, drop the answers between backup and restore, and repeat every request. | (b). (a) loses nothing, so it tests nothing. |
| Trades outside the plan in the summaries | (a) Track every attempt and lost answer. (b) Submit each once more in the drain, and count only that answer. | (b). It reuses the rule for resubmissions after a crash, and checks de-duplication again. |
| Probes with a member's key | (a) A member without a node. (b) A member whose node is a standby. | (b). The merge needs every member's summary, and a standby claims no epoch that would fence the probes. |
| Planted defects | (a) One build per patch. (b) One build, with each defect behind an environment variable. | (b). A build took 3 to 4 minutes on a shared machine, and there are 24 patches. |

## Size

Lines in git, with tests, examples and manifests:

| | lines |
|---|--:|
| `kairn-sim`, `kairn-dst`, `kairn-verification` | 6,897 + 2,720 + 4,638 |
| the workload of `kairn-scenario`, and its test | 590 + 123 |
| before | 14,968 |
| `kairn-testkit`, with ten new fault kinds and the model of rules 4 | 13,426 |

The goal was a quarter less, and it was missed: the gain is 10%. The estimate before writing was 10,900 lines. It was wrong because much of the harness
was never duplicated: `bench-history`, the files and processes of a test network, the steps of `load`, the reports and the result files. The shared
fault bodies also keep two modes, alone and overlapping, because the documented behaviour of `bench --faults` and the freedom of the simulation differ.

The harness then gained gateways and their faults, overload, lost machines, the activation of rules 4 and the checks below. These are all lines of the files in git
(`git ls-files CRATE | xargs cat | wc -l`):

| | 0.4.0 | now |
|---|--:|--:|
| `kairn-sim`, `kairn-dst` and `kairn-verification`, or `kairn-testkit` | 14,255 | 15,183 |
| `kairn-scenario` | 3,986 | 2,720 |
| the harness | 18,241 | 17,903 |
| `kairn-audit`, a product of its own | 4,425 | 6,999 |
| all five crates | 22,666 | 24,902 |

So the harness is 2% smaller, and with the auditor 10% larger. A search of `kairn-testkit` for repeated runs of four lines found only declarations and calls of `check!`, and
reading it found three small copies of helpers, which are gone. A quarter less would need the removal of features, such as `bench-history` and the steps of `load`.

## Adding a fault and a command

`postpone-close` took one function and one entry in the list, and then ran in the random seeds and under `kairn bench`. It also needed an entry among the faults of rules 4,
and the checker had to learn that a schedule can change. As a trial, `RewindClock` became a command of the workload with one arm of three lines. It applied 35 times in 12 seeds and
16 times on real processes, and every check passed. That arm was not kept, because the checker does not model a rewind under wrong clocks.

## Where each old check now is

Paths are below `crates/kairn-testkit/src`. "Summaries" run in every run. "Record" runs for the mixed workload, and so in every seed, and in `load verify`.

| old check of `kairn-dst` | now |
|---|---|
| An acknowledged trade keeps its number and terms | `check/requests.rs`, `check_submission` |
| It is in its acknowledged batch, and ends once | `check/replay/commands.rs`, `add_trade`; `outcomes.rs`; `check_accepted_trades`; `merge.rs`, `check_member` |
| Both parties book the same outcome | `merge.rs`, `check_views` |
| Each answered request is in the stream once, and none more often than sent | `requests.rs`, `check_history` |
| Deposits credited equal those sent | the same |
| Calls equal the own net, sum to zero, and are certified | `merge.rs`, `check_net` and `check_views` |
| Transfers equal the settled net, and have both halves | the same |
| No balance or cap is negative | `replay/phases.rs`, `reserve_debits`; `apply_withdrawal`; `Revoke` in `apply_effect` |
| A command, call or booking that a node repeats is the same | `nodes.rs`: `Recorded`, `Called`, and `Booked` with `trade_checksum` |
| Batches are booked in order, under one digest | `replay/phases.rs`; `nodes.rs`; `check_views` |
| Any replica finds an acknowledged trade, and reads no stale account or other digest | `reads.rs`, `check_reads` |
| A cut-off replica refuses after 2 s | `faults/partition.rs`; `reads.rs`, `check_isolation` |
| All replicas have the same history bytes | `HistoryCopy` and `StreamCopy` in `check/mod.rs` |
| Replicas' accounts equal the books and the model | `read_final_state` with `check_reads`; `Books` in `nodes.rs` |
| The audit passes and counts the members' trades | `run/evidence.rs` |
| A node stops only for an injected fault | `run/cluster.rs`, `update_replica`; `member/mod.rs`, `wait_for_failure` |
| Each phase ends in 60 s; no panic or livelock | `run/mod.rs`, `limit_time`; `simulation/run.rs` |

| old check of `kairn-sim` | now, in `check/merge.rs` unless named |
|---|---|
| `SummaryCount`, `ForeignSummary`, `IncompleteRecord` | `check_completeness` |
| `NotExactlyOnce`, `WrongBalances` | `check_member` |
| `WrongPositions`, `WrongTransfers` | `check_net` |
| `TradesNotReceived`, `PositionsNotZero`, `UncertifiedPositions`, `OtherCertificate`, `OneSidedSettlement`, `OneSidedTransfers`, `WrongCounts` | `check_views` |
| `Certificate` | `check_reports`, which verifies the chain without the product's `CertificateChain` |
| `ReplicaDisagrees`, `TradesNotAccepted`, `TradesNotSettled` | `check_summaries` |
| `Audit`; the totals of the result files | `run/evidence.rs`; `process/local.rs` |
| A cut-off replica refuses trades and reads within 2 s | `faults/partition.rs`, `expect_refusals` |
| A slow leader hands over; three batches are in flight | `faults/replica.rs` |
| The checks of `bench-history` | `process/history`, unchanged |

| old file of `kairn-verification/src/checker` | now, in `check` |
|---|---|
| `batches.rs`: chain, signatures, positions, outcomes, transfers sent and received | `merge.rs`, `check_reports` |
| `batches.rs`: schedule, backlog, at most k - 1 transfers, exclusion | `batches.rs` |
| `member/phases.rs`: positions and transfers are the net | `merge.rs`, `check_net` |
| the rest of `member/`, and `account.rs` | `replay/` |
| `mod.rs`, `nodes.rs`, `reads.rs`, `requests.rs`, `trade_index.rs` | the files of the same names |

### Differences that remain

A second model, which did not write the change, compared the two harnesses. It found that blank machines, plain deposits, `requires_own_record`, counted
refusals, the order of bookings and the rate of each old fault had been lost or weakened. Those are restored, and so are these:

- The record's nets, zero sums and matching transfers are compared exactly again, and a call's positions must be sorted.
- A rejection for a suspension or an agreement must be in the submitter's stream, with that cause at its position in the log. It had passed if the pair ever had the cause.
- Each replica gets reads and a probe trade every 200 ms, and is asked for the newest acknowledged trade. The directed tests have four times as many actions.
- On separate machines, `load drain` ends the mixed workload, and the dealer reads its trades during the run.

A second comparison found six more, and three were left from the first. All are restored:

| was weaker | now |
|---|---|
| A statement could retry a trade outside its batch, and a ledger that stopped carrying the backlog passed until the drain. | `retried` must be among the batch's earlier trades. A call that carries nothing needs an unsettled batch that does. |
| The summaries checked no carried position, because the same net stood on both sides. | The members' carried totals must sum to zero, and their counts to twice the report's. |
| One replica's wrong clock voided the bound on what an isolated replica may freeze. | Only a majority's wrong clocks, or a skew of up to 5 s, widen it. |
| Two pairs of members could share a trade id under rules 3. | They can only once rules 4 are active. The workload sends no such trade before that. |
| If a node sent holds by itself, a requested hold could apply twice. | Only commands without a request key count as the node's own. |
| The schedule was not checked after a majority's time went back. | Each close is recomputed from the times of the `Freeze` entries, in every run. |
| Two bookings in one microsecond counted as ordered. | The order of the record decides. |
| The control for lost writes edited the record. | Every replica's disk again loses its last 60 ms. |

One difference stays. A request without an answer was a violation in the record. Now the back office repeats it after a crash, and any other error or a timeout fails the run.
Some checks are stricter than before: `corrupt-disk` requires self-repair, rolled trades are compared in the summaries, and a rejected trade must not be accepted later.

## Lost machines

Among a thousand machines one is lost every few minutes, and a missing summary voided the whole check.

| option | why or why not |
|---|---|
| Copy each record to another machine during the run | It adds traffic to the machines that are measured, and still loses the last answers. Not built. |
| Skip the sums that include the lost member | Every batch's sums include it, so nothing across members would be checked. Not built. |
| Replay its stream from the replicas, and merge that as its summary | Chosen. The replay already yields summaries, and every sum stays complete. |

`lost_record_hides_no_violation` removes one member's record, and requires every corruption to be found: once in all streams, and once in that member's alone.
A process that fails also writes no summary, and would have passed as lost. It now writes a file with its error.

A member can also be lost before it has signed its agreements. Starting without them would reject its counterparties' trades, and the expected counts would no longer follow
from the plan. So `provision` signs them with the member's key, which a test network's directory holds. A lost replica is omitted from the final reads. It may have stopped on a
violated invariant, so the option is off by default, and the output says that the cause is unchecked.

`scripts/rehearse-load` ran 1,000 members in 20 processes, three replicas and three gateways, and killed the leader, a gateway and 100 members. These are single runs of the mixed
workload, built without LTO, on 32 shared cores with a load average of 50 to 130. Both passed `merge` with the audit, and `verify`.

| load | trades | records | `merge` | `verify` |
|---|--:|--:|--:|--:|
| 50,000/s for 4 batches, `--delay-settle` | 1,909,331 | 175 MiB | 36 s | 30 s, 40 s of CPU |
| 150,000/s for 8 batches | 10,904,103 | 571 MiB | 94 s | 74 s, 162 s of CPU, 3.1 GB |

That suggests 3.3 GB of records, 850 s of CPU and 15 GB of memory for 60 million trades. The second run overloaded the machine, and its members played their last trades 60 s late.
The issuers would have stopped waiting for them at a fixed batch, and a later withdrawal could have left a trade unpaid. The drain now counts its batches from the last one that had load.

## Cost per trade

`kairn bench --rate 200000 --batches 2 --batch-interval-ms 5000 --replicas 1 --members 40 --instruments 2000 --audit never`, in release builds, alternately,
on 32 shared cores with a load average of 130. Samples are from `perf record -F 2000` of the members' process. Harness samples are those in the
harness crates, xxh3 and hdrhistogram. The member node changed too, and is in the other two rows.

| | 0.4.0 | now |
|---|---|---|
| harness samples | 2,334, 2,298, 2,276 | 2,289, 2,164, 2,428 |
| all samples | 17,483, 19,134, 19,289 | 19,218, 16,410, 19,621 |
| peak resident MB | 466, 454, 452 | 444, 534, 447 |

That is equal within the noise. It was not measured at 2,000,000 trades/s. A seed costs about 1.9 s of CPU in the test profile.

## Own code against the libraries

Code that duplicates a library stays only if it gains over 5% of a whole node. `experiments/library-replacements.patch` replaces the batch verifier with
`ed25519_zebra::batch`, the ledger's `AssetMap` with a hash table, and the member's `Amounts` with a `BTreeMap`. Both builds ran `kairn bench --batches 3 --audit never`
alternately, three times each, on a tmpfs of a quiet 32-core EPYC machine. With gateways, the replicas verify no signature, which separates the verifier from `AssetMap`.

| load | measure | own | libraries |
|---|---|---|---|
| 40,000/s, five 1-core replicas | a replica's CPU seconds | 22.8, 22.9, 19.9 | 26.3, 21.4, 23.1 |
| | the same, divided by the members' | 0.365, 0.341, 0.341 | 0.377, 0.369, 0.392 |
| the same with four gateways | a replica's CPU seconds | 10.3, 9.4, 8.9 | 10.9, 8.8, 9.0 |
| | the members' CPU seconds | 73.9, 69.1, 63.3 | 78.6, 63.7, 64.5 |
| | finality p99 in ms | 164, 182, 154 | 236, 180, 188 |
| 1,000,000/s, one 8-core replica, four gateways | the replica's CPU seconds | 76.4, 66.2, 67.0 | 65.8, 70.3, 63.5 |
| | the members' CPU seconds | 174, 180, 176 | 169, 191, 167 |
| | finality p99 in ms | 378, 411, 408 | 515, 520, 452 |

The machine's speed drifted by a tenth between runs, which the second row removes. The verifier saves 8% of a replica without gateways, and stays.
The two maps save no measurable processor time, which we had expected them to. Their work lies between a close and its finality, though, and the median of
finality's p99 is 15 to 26% longer without them. They stay for that. They were not measured apart, so one of them may gain nothing.

## What it found

Two failures looked like the product's, and were the harness's:

- Seeds 15 and 196 reported carried totals that were not the net of the carried trades. In seed 196, batch 4 was the first of rules 4, and froze while batch 3 was closed and unsettled.
  Batch 3 had retried older trades, and keeps them until it settles. The model took every trade from a settled batch as carried, and the rule is every trade that *rolled out of* one.
  The ledger, the member node and the auditor agreed with each other. The model now keeps the batch that last rolled each trade.
- The mixed workload on real processes timed out in 2 of 24 runs. The first guess was a balance that the drain did not refill. In fact each probe left its `Submit` stream open,
  because its request stream never ended. After 32 probes a replica refused the probe member's calls, so later probes tested nothing, and a read of that member waited for 120 s.
  The in-memory transport drops such a stream, so no seed showed it.

Of 3,000 later seeds, two found that a resubmission could overtake a member's stored trade ([standby.md](standby.md#a-resubmission-that-overtakes-its-stored-copy)). Two others
timed out, because each further `restore` of a seed, which does nothing, still waited for all running faults and so put them in series.

Of the first 400 seeds, one failed for the product. Seed 255 copied a member's disk while trades waited in its outbox. The node then sent them, and the back
office got `MemberSuspended`. After a restart on the copy the node signed them again, and 56 rejected trades settled.

Every other early failure was the harness's own, and nearly all came from the restore. A trade whose answer preceded the backup was forgotten with the
abandoned ones. An answer in the same simulated microsecond as the backup's start was dropped. A resubmission held a trade that the drain did not release.

`serves-without-history` first passed 200 seeds: with 20 batches, the copy of the history always ends before the next replica is erased. `repair-in-turn`
therefore also asks the replica what it lacks, just before and after it reports that it serves.
