# An independent check of the promises

## Problem

The checker in `kairn-testkit` was written with the product, and runs in its harness. The faults of
earlier releases appeared when runbooks followed each other quickly, on real processes.

## Method

`tools/promise_check` was written from the brief and the user documentation, without reading the testkit. It founds a network
with the documented commands, and uses only the command line and the Python client.

```sh
python3 tools/promise_check target/release/kairn --seed 1    # about 10 minutes; --duration SECONDS repeats the faults
python3 tools/promise_check target/release/kairn --seed 1 --recoveries --duration 300 --rate 600    # one loss of data after another
```

It needs Linux namespaces, `ip`, `tc`, libfaketime and the Python client. `report.py` lists the promises, and [the check of 0.7.0](release-check-0.7.md) the load and faults that this page lacks. A promise without any check fails the run.
`test_checker.py` corrupts a correct record once for each rule. The seed fixes the load and the order of faults, but not their timing.

- **Network.** 5 replicas and 2 gateways, each in a network namespace; 7 members, of which 3 have a standby; batches of one second.
- **Load.** Up to 3,000 uneven trades a second, with duplicates from both parties, conflicts, a matched agreement, a missing one, low balances, a lasting backlog,
  batch, daily and standing caps, holds, cancellations, funding stops, and deposits and withdrawals that are repeated under their keys.
- **Faults.** Three sequences run concurrently, with a restore and a lost majority between their parts.
  - Replicas: kills, also during a rebuild; pauses; restarts in turn; a restart of all with one declared lost; erased and old disks in turn; flipped bits and
    removed history; a replacement; partitions (minority, no majority, one-way); a slow link; independent kills, pauses and cuts of all five at once; and wrong clocks of a minority and of a majority.
  - Members: kills; pauses; old, erased and partly copied disks; a corrupt checkpoint; takeovers with the old node resumed; two nodes that promote at once;
    a wrong clock; a kill during a key rotation; a key recovery; and the default and suspension of the dealer.
  - Gateways: loss of all, pauses, one-way partitions, removal and readmission, and 64,000 trades at once against a quota of 10,000 a batch.
- **Runbooks in succession.** A replacement, a restore, a lost majority, takeovers, erased disks and a kill of every process then follow each other without a delay.
- **Control files.** Last, two leaders die at a `Freeze` with three batches in flight, one after its commit and one before, and a third computes a wrong result and must be outvoted.
  The brief names both cases. They need an executable with the test harness.
- **Loss of data.** Replicas are killed again while they recover. Answers from the start of the backup until the recovery are exempt. Their requests are repeated, and those answers are checked.

### Replicas on other machines

A kill keeps the page cache, so only real machines test a power loss. In this mode the check runs the members and the gateways, and injects their faults.
Whoever owns the replicas' machines injects any faults there that lose no majority of disks, at times that the check need not know.

```sh
python3 tools/promise_check kairn --create genesis --replica one:7400 --replica two:7400 --replica three:7400
kairn replica --config genesis/network/replicas/1/replica.toml    # on each machine, with its id and a copy of genesis
python3 tools/promise_check kairn --attach genesis --duration 240
```

The faults may start once it prints `the load has started`, and must end within `--duration`. No outage may last 90 s. Each run needs new replicas.

## The first findings

Three runs of a debug build of 5cac632, concurrently on a busy machine, took 180 to 190 s, and had 181,000 to 207,000 trades each.

1. **An abandoned cursor was accepted (seed 1).** The survivors of a lost majority were the old leader and a follower, with an uncommitted tail.
   The lost majority had committed other entries at those indexes. Recovery committed the tail, and the new epoch's `first_index` came after it, so a cursor
   inside it counted as shared. The back office booked a withdrawal twice, and missed trades. It occurs only if the old leader survives.
2. **`funding_called` omits carried trades (all seeds).** The check first expected the net of new and retried trades, as `docs/settlement.md` said, and
   failed for 423 to 493 calls a run. `docs/commands.md` then defined a call's positions as the net of the new trades, and `retried` as only the carried trades that
   were tried. The check now requires equality with that net. The event has no figure for the carried trades, so their frozen positions are not checked.
3. **The runbook for a loss of data** repeated holds and cancellations before the trades that they name, and left a member that had failed over without an active node.
4. Two restores cannot read one backup directory at once. `kairn status` exits with 1 during a pause. Events have no cursors of their own, so a client reverses whole pages after a restore.

## What a second reading added

A second model compared the check with the brief and the manual, and found these promises without a check. Each new check then ran on real processes with its
premise removed, and failed.

| promise | premise removed | violations, of the promise's checks |
|---|---|--:|
| A queued trade survives a crash of its node | The node's disk is erased. | 1 of 1 |
| No trade without an agreement | The pair has agreements. | 200 of 200 |
| A suspended member's trades are neither accepted nor settled | Nobody is suspended. | 8 of 8 |
| Issuers see each movement once, and supply equals the balances | The issuer starts at a later cursor. | 53 of 436 |
| A member cannot look up another's trade | A party looks it up. | 191 of 40,509 |
| A minority serves no balance | There is no partition. | 9 of 15 |
| A replica with abandoned history stops | It keeps its current disk. | 1 of 285 |

The first run of the new faults (seed 103) reported six violations, and all were the check's own:

- Three balances were read at batch 277, after that member's reader of events had stopped at 276. The readers of events now stop last.
- Three trades without an agreement came from a superseded node's outbox, and were rightly rejected, but the check knew no such reason. It now requires that rejection.

## A command from before a restore

With four to six losses of data in a run, seeds 101 to 106 passed. With a loss every 25 s or so (a draft of `--recoveries`), three of four runs of 072f125 failed (seeds 201, 203 and 204).
A member's node had a release or a cancellation in flight when the replicas died, and sent it to the restored ledger. That ledger did not know the trade's number, so the
rejection used up the idempotency key, and the runbook's repeat was rejected too. Two trades stayed held, and one settled although both parties had cancelled it.

The restored ledger also gives lost numbers to other trades. In a directed test on one replica, the cancellation then applied to a trade that the member had never named.

| | 072f125 | 4f4ffba, which [binds commands to the history epoch](review-0.5.md) |
|---|--:|--:|
| Directed runs that cancelled the wrong trade | 7 of 8 | 0 of 8 |
| Seeds 201, 203 and 204 that failed | 3 | 0 |

At first only a trade that stayed held showed the fault, because the check accepted any rejection of a command. It now requires that a hold, release or cancellation misses its trade only after
the trade's batch has closed. That rule found three cases in the record of seed 201, in place of one. Before rules 4 the fault remains, and the runbook says to stop the nodes first.

## The check of release 0.5.0

Release builds ran on one machine of 32 cores, whose load average was often above 100, so the runs say nothing about speed.

| commit | runs that passed | runs that failed |
|---|---|---|
| 01cbc6c | 101 (the first 25 promises), 102, 103; 104 and 105 with `--duration 300 --rate 1500` | the first run of 103, by the check's own errors |
| 072f125 | 106; 202 with recoveries | 201, 203 and 204, as above |
| 4f4ffba | 107; 201, 203 and 204 with recoveries | |
| 838a52c | 108, 109; 205 with recoveries; `--attach` on loopback, with kills of one to five replicas | the first `--attach`, which was too short to reach a suspension |
| a428588 | 110; 206 with recoveries | 111, with one violation of Restore |

**Seed 111.** The runbook said that a replica stops if its disk holds an abandoned batch. One returned with the log of abandoned batches, but with a snapshot from before the backup.
It replaced the end of its log, settled the new batches, and served. Every digest that was read from it was the new history's, and no other rule was violated. Its files were not audited,
because the check erased them. The runbook now describes this case. The check was [replaced](#a-replica-that-missed-a-restore).

These are the numbers of checks on a428588. That was the only violation.

| promise | seed 110 | seed 111 | seed 206, `--recoveries` |
|---|--:|--:|--:|
| TradeDurability | 1,136,096 | 1,404,983 | 142,588 |
| ExactlyOnce | 1,061,691 | 1,364,506 | 133,379 |
| Outbox | 1 | 1 | 1 |
| Rejections | 346,476 | 13,683 | 1,558 |
| Agreements | 220 | 249 | 148 |
| Suspension | 6 | 6 | 6 |
| FrozenPositions | 5,221 | 5,676 | 2,852 |
| Atomicity | 328,544 | 402,995 | 40,883 |
| OrderedFinality | 8,304 | 9,129 | 4,909 |
| Exclusion | 115,717 | 188,811 | 15,452 |
| Liveness | 325,988 | 400,170 | 39,549 |
| Balances | 4,440 | 5,257 | 2,637 |
| Conservation | 1,070 | 1,227 | 707 |
| Authorisation | 421 | 490 | 233 |
| DailyLimit | 29 | 30 | 43 |
| FundingStop | 52 | 49 | 20 |
| CommandsOnce | 2,233 | 2,622 | 1,465 |
| Holds | 264 | 328 | 215 |
| Cancellation | 307 | 397 | 227 |
| Matching | 73,686 | 94,373 | 10,954 |
| SingleActiveNode | 31 | 32 | 10 |
| LinearizableReads | 3,772 | 4,736 | 2,292 |
| IdenticalStreams | 1,014,057 | 833,309 | 90,191 |
| Privacy | 652,459 | 800,879 | 79,722 |
| MinorityRefusal | 77 | 78 | 39 |
| Clocks | 149 | 158 | 82 |
| History | 660 | 740 | 375 |
| Restore | 1,016 | 866 | 2,354 |
| Audit | 8 | 8 | 8 |

On the same commit, `tools/rehearse_upgrade.py` upgraded a network of the 0.4.0 executable under load, activated rules 4, and audited all 73 batches and 6,007 trades.
`tools/rehearse_runbooks.py` passed too. On 838a52c, `kairn bench --batches 12 --faults all` settled and audited all 4,800,000 trades, without gateways (seed 420; 11 of 12 faults struck
under load) and with four (seed 424; 13 of 16).

## A replica that missed a restore

In seed 111 the check was wrong. The promise is that no replica serves an abandoned history, and a stop is only one way to keep it. A replica with a snapshot from before the backup
has no abandoned state after its start, and Raft replaces its log. The old check had two more gaps. Chance decided on which side of the backup the snapshot was. And the others kept
64 MiB of log, so a wait of 12 batches did not make them offer a snapshot.

`abandoned_disks.py` returns two replicas at once, and reads the abandoned batches from both throughout. In some runs the others first purge their logs.

- One has a snapshot from after the backup, and must stop.
- The other has abandoned chunks, and usually an earlier snapshot. Only then may it rejoin. The audit must then pass on its files, and from a host that reaches no other replica, with a peer's last digest.
  None of its files may equal an abandoned chunk, and it must publish a new snapshot, which needs a majority with the same state. It keeps that disk for the rest of the run.

| premise removed | violations |
|---|---|
| The first replica keeps its current disk. | It did not stop. |
| An abandoned chunk is copied into the replica that rejoined. | Both audits, and the search of its files. |

| run on b33a73f | result |
|---|---|
| 111, before the control files were added | passed; the replica rejoined |
| 112 | passed; it rejoined after a purge |
| 207, with `--recoveries --duration 200 --rate 600` | passed; three rejoined, two of them after a purge |

### An abandoned chunk with a valid certificate

Reading how a replica judges its old chunks suggested a fault that no seed had reached. A directed run reproduced it on b33a73f.

1. With `delay_settle`, a backup ended between the `CloseFunding` and the `Settle` of batch 7. A deposit followed, so it was in chunk 7. One replica's disk was saved, with an earlier snapshot.
2. After the restore, batch 7 settled with the same certificate, but its chunk had other events. The replicas took a snapshot there, and purged their logs.
3. The saved disk returned, and installed that snapshot. `is_own_chunk_valid` compared only the certificate, and put the old chunk 7 back.

The replica served, and `kairn status` exited with 0. The audit failed at batch 8, both on its files and through it. So a certificate does not identify a chunk across a restore.
The new check would report this state, but its random timing is unlikely to produce it.

A replica now reuses such a chunk only if its last log index is also in the surviving history. Under earlier rules a certificate names no epoch, so after a restore the replica copies
the chunk from a peer instead, and keeps its own file until then. `abandoned_chunk_is_replaced_although_its_certificate_survived_the_restore` has the steps. The archive compares
a chunk's events, and a backup its log indexes, so neither relies on the certificate alone.

### Further directed runs

The same method found three more faults on b33a73f. Each now has a test that fails without its fix.

| fault | cause | fix |
|---|---|---|
| Before rules 4, a repeated deposit was credited, but `kairn deposit` said "nothing was credited". Its advice to add a reference then credited it twice. | The repeat sends the journal's command again, and took any success for an earlier one. | A sequence that the ledger had not reached is this run's credit. A gap below that cannot be told from an applied command, so the message now says only that the deposit is credited once. |
| After a lost majority, a correctly rebuilt member node could not restart. | Its checkpoint had the certificate's epoch, with a cursor beyond that epoch's fork. | The checkpoint stores the epoch in which the node read the stream. |
| A node that was down during a restore did not notice a lost withdrawal that it had confirmed. | The outbox stored only the answers to trades. | It also stores the sequence of each back office command that applies, with its next write. Syncing before the answer was not built: it would slow every command, for a case that the runbook covers. |

Two more such passes found the following.

| fault | fix |
|---|---|
| After a restore, a trade settled in another instrument, which had got a lost instrument's id. | [A node belongs to one history epoch](cursors.md#ids-that-a-restore-reuses). Its cached names also survived a key rotation's restart; they now end with the node, which no test covers. |
| Before rules 4, a repeated deposit credited the member that had got a lost member's id. | The journal stores names, and an entry is sent only while its ids have them. A partial or changed repeat first uses up the entry's sequence, so that sending it again only reads its outcome. A first version did both on one client, which matches replies by sequence, and credited twice in 3 of 10 runs. |
| Replacing the running leader stalled, because the new replica refused a leader that its network file omits. | A removed leader transfers its leadership at once, if half of the voters remain. Replacing more than half at once may still stall. |
| By the runbook, trades were repeated before agreements. A trade then settled under a trust that its counterparty had ended after the backup. | Agreements come first. |
| By the runbook, a trade that its submitter had cancelled while unmatched could match on resubmission, and settle. | The member holds a trade whose repeated cancellation is incomplete. The restored ledger has no record of either case, so only the runbook can prevent them. |

Every pass of this kind found something that the random seeds had not, nearly always after a restore. The simulation's restore kills every member node and lists no new
instrument, so it reaches none of them. More probably remain.

## Power loss on separate machines

`--attach` ran on 35ec2cf with five 2-core replicas on their own machines, for 150 s (seed 301). All five lost power four times, once 3 s after their restart, and single replicas lost it
during a one-way partition and during a full one. Unsynced writes were dropped each time. The check found no violation of the 27 promises that this mode covers, with 480,616 settled trades.

## Not covered

Dishonest nodes, delayed deposits, earlier rules, the peak rate, the work of exclusion, agreement limits, one trade id for two unrelated pairs, full disks, and a power loss of a member's machine.
[The upgrade](upgrade.md) has its own script. Signatures are checked only by `kairn audit` and `kairn verify`.

## The check of the release

On ccafec0, the last commit that changes product code, one full run and one with `--recoveries` found no violation. The rehearsals of the upgrade from 0.4.0 and of the runbooks passed too, as did
`kairn bench --batches 12 --faults all` without and with gateways. All ran on one host with a tmpfs. Power loss on separate machines was last checked on an earlier commit.

## The faults that 0.5.0 lacked

The check passed on 0.5.0, and testers then found over 70 bugs in that release. Three kinds of fault found many of them, and the check had none of the three.
[Testing](../docs/testing.md#a-second-checker) describes each.

```sh
python3 tools/promise_check KAIRN --rate 600 --fault delay_funding_resume --fault delay_bulk_release --fault delay_rejected_trade \
    --fault delay_reinstatement --fault reach_pair_quota --fault replace_replicas_during_pause
```

The machine's load average was 100 to 270. No other rule was violated in any of these runs.

| fault | 0.5.0 (0143891), two runs | bug | 4ca0332 |
|---|---|---|---|
| `delay_funding_resume` | The delayed request got 200. FundingStop: 5 and 4 batches debited the member. | F22 | 409 `superseded`; passed |
| `delay_bulk_release` | 200. Holds: the trade settled over 1.7 s before its release, in both. | F23 | 409 `superseded`; passed |
| `delay_rejected_trade` | 200 `accepted`. Rejections: a trade that was only rejected is in the history, in both. | K3 | 409 `stale_order_token`; passed |
| `delay_reinstatement` | Suspension: a trade was accepted in 1 and 0 of 8 trials. With 12 trials and this fault alone, in 2. | F21 | passed |
| `reach_pair_quota` | Quotas: neither the trade with another member nor the conflicting row had an answer in 20 s, in both. | F34, F33 | passed |
| `replace_replicas_during_pause` | Both replacements were permitted. ReplicaChanges: nothing settled for 40 s with four of five replicas, in both. | F2 | Both were refused, and the first was forced; passed |

`delay_reinstatement` can miss the bug, because 0.5.0 drew a random sequence, so the delayed command was not always the higher. On a network without load it applied in 3 of 10 trials.
Its first proxy searched for the number of socket reads that precede the command. That number varies, and the search found 3 commands in 90 s. The proxy now
recognises the command by the length of its TLS record, and a trial counts only with exit code 3.

On 0.5.0 the conflicting row also waits behind the refused ones, so that violation does not tell F33 from F34.

One full run of 4ca0332 (`--seed 1 --rate 1000`, 323,845 settled trades) had the members' delays among the overlapping faults. Its only violation was
[F138](bugs/F138-one-recovery-begins-two-epochs.md), which none of the new faults caused.

A full run of df8e2b4 (`--seed 2`) ended early: after a replacement, only 2 of the operator's commands were delayed in 90 s, and the last succeeded. The client presumably took the new
replica's address from the ledger, and bypassed the proxy. `delay_reinstatement` is now the first fault. With that order and `--rate 600`, the same seed passed all 31 promises, with 181,340 settled trades.
