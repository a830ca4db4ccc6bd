# Several nodes of one member

## The problem

Release 0.4.0 kept idempotency keys, the funding switch and matching in the member node's files. Files can
be old, half copied, or in use on two machines. Each test below ran against 0.4.0's node first.

| test in `kairn-member/tests/node` | expected | 0.4.0 |
|---|---|---|
| `stalled_node_does_not_repeat_a_command_that_its_replacement_applied` | 100 withdrawn | 200 |
| `retry_applies_once_on_a_disk_whose_checkpoint_is_newer_than_its_outbox` | 100 withdrawn | 200 |
| `repeated_key_of_a_released_hold_does_not_keep_a_matched_trade_pending` | settled | pending |
| `conflicting_submission_holds_the_trade_of_the_counterparty` | pending | 1,000,000 units delivered for 1 |
| `only_the_unmatched_trades_wait_however_many_there_are` | 1 of 2,050 settles | none |
| `nothing_is_paid_after_a_stop_that_is_confirmed_just_after_the_freeze` | 0 paid | 10 |
| `old_disk_does_not_restore_a_stop_that_was_lifted` | funding on | off |
| `daily_limit_holds_while_the_clocks_of_the_replicas_are_a_year_ahead` | 30 paid | 60 |

Rules 4 move that state into the ledger. The options below that were not chosen were rejected by reasoning, and not built.

## Who claims an epoch

| option | verdict |
|---|---|
| Only a promotion claims, and the disk stores the epoch | Two copies of one disk share an epoch, so neither fences the other. |
| Every start claims | A supervisor that restarts the old node undoes the failover. |
| A node on an empty disk always waits for a promotion | Safe, but every lost disk becomes a default until somebody notices. |
| Every start claims, if the ledger still names this directory; an empty one claims unless the active node was promoted | Chosen. |

The directory stores the claim before it is sent. Otherwise a crash in between would make the node look replaced.

One case stays: two copies of the active directory take over from each other at each start, unless the loser ran long
enough to record its loss. That cannot be told from a restored disk, and only one of them acts at a time.

## A claim that outlives its node

In seed 10007909, a member's only node started as superseded. **Wrong guess:** its failed disk had lost the record of its own claim.
Logging each claim's node id showed that the record was intact, and that the claim was another node's:

| time | event |
|--:|---|
| 10.114 s | Node A, on an empty disk, reads epoch 4 and claims 5. Its machine is lost at 10.228 s. |
| 10.609 s | Node B, on an empty disk, still reads epoch 4. It stores and sends its own claim of 5. |
| until 12.054 s | A's claim applies, and B crashes. Any crash would do: the failed disk is incidental. |
| 12.054 s | B reads that another node holds an epoch above 4, and concludes that it was replaced. |

Without the crash, B would have claimed 6, because the start remembered that the directory had been empty. The file did not.

| option | verdict |
|---|---|
| Store the first claim only after it applies | A node that crashed in between held an epoch, but looks empty, and would take over from any successor. One with a full disk would fence the active node at every restart. Not built. |
| Search the stream for a claim with this node's id | The start would depend on one replica's uncertified events. Not built. |
| The first claim stores the claimed epoch, not the one before it, as the highest that a predecessor may hold | Chosen. It needs no further write, and the file's encoding is unchanged. |

A predecessor can claim at most the epoch that B claims. If another node holds that epoch, B's claim did not apply, so B has never acted, and may claim again. Any later epoch
of another node supersedes B as before, and so does a promotion at any epoch. A restart keeps the stored limit, because the delayed claim can also apply after the restart has
read the epoch. The seed now has the same faults at the same times, and B becomes active with epoch 6.

With `run_seeds --first-seed 0 --seed-count 1200 --faults empty-member-disk,failed-member-disk,kill-member,old-member-disk,kill,slow-disk`, 8 seeds failed
with a superseded node before the change, and none failed after it.

The cost: B cannot tell a predecessor's claim from that of a node on another empty disk which started after B's crash, and takes over from that one too. It would also have done so after a crash just before it wrote the file.

Two similar races remain on purpose, and each needs `kairn promote`. A node that has been active, or a standby whose promotion got no answer, is superseded if it crashes and another node's claim of the same epoch applies.
The same allowance would let the first act after its replacement, and the second undo a confirmed promotion.

## Commands are not stored

A stored command is of an earlier epoch after a restart, so it would have to be signed again. From an old disk, a release
would then override a later hold. The caller of an unanswered command has to repeat it anyway. So the outbox stores only
trade groups, and a command no longer waits for a sync.

**Wrong guess.** Sending an old trade again seemed harmless, because its id de-duplicates it. The simulation then restored a disk with 56 queued
trades that had since been rejected for a suspension. They were accepted, and settled. The node now reads its stream first, and drops each row that
has an answer there, however it was grouped. If the outbox is older than the checkpoint and has such groups, it reads the whole stream.

A superseded node does not forward its groups: that would be acting. It lists them, less those that it sees the active node submit.

## A stop without a network

Keeping a stop only in memory would resume payments after a crash during an outage. Storing the switch's value is what made an old disk
write a stale stop. The file now holds the node's next sequence at the time of the stop, and any setting that the stream records from
that sequence on replaces it. The file never has to be cleared.

## The time before rules 4

Activation waits for every member, so a new node may run on rules 3 for weeks.

| option | verdict |
|---|---|
| Refuse commands with a key | No member could withdraw, or even hold a trade, during the upgrade. Old keys would still need a table, because the ledger never learns them. |
| Keep 0.4.0's fence, placed once per start | It is what the first two tests break. |
| A fence for each command, which may use only the next sequence | Chosen. It is exact with any number of nodes. Commands go one at a time, and each reads the stream since the last statement from two replicas. |

The old keys are in the checkpoint, so no copy can have one without the other. The owners of holds moved there too. A policy command that could undo the
back office's (a release, a changed agreement) takes a write lock of which each open back-office command holds a read guard, and
then reads the books. That replaced a second record of requested holds, which a repeated key had put out of step.

## The daily limit

Counting by the batch's date trusts the replicas' clocks, and counting by the node's date trusts one clock. The node authorises cash
only while both agree, and keeps the debits per date, so a date that returns finds its debits again. A wrong clock on the
member's machine therefore stops its payments, which costs time and never the limit.

## Rehearsal

One run used real processes: one replica and two members, on a network that 0.4.0 had created, without load. A buyer with `requires_own_record`, three
held trades and a used key went to the new release, back to 0.4.0, and forward again. Then came a standby, the activation of rules 4, SIGKILL with
two queued trades, the runbook of `docs/member.md`, and a failback. `kairn promote` took 125 ms. Three withdrawals, repeated on both nodes, applied once each,
only the back office's hold remained, and the audit passed.

## A resubmission that overtakes its stored copy

After a crash, a node holds stored trades whose callers are gone, and the back office submits the same trades again. The node sent the new group at once, and the stored one
only after it had caught up. Seed 1356 rejected the new copy for an agreement's limit, which the back office saw. The stored copy waited for the next batch, when the limit
was free, and settled.

Removing the stored copy when the new one is answered does not work, because it may already be in flight. Tracking every trade in flight costs a hash-table
entry per trade. So a group that a caller awaits is not sent until each trade without a caller has its answer. After a restart, that delays
the first acknowledgement by the catch-up and one round trip.

The first fix covered only a crash. A caller that was told `queued` is gone too, and the Python client then repeats the trade by itself, and returns the answer to the repeat.
