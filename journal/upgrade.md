# Upgrades start from 0.6.0

## Problem

Release 0.6.0 could run beside every earlier one, and its member node could write under rules 1 to 5. A design review counted about 1,700 source lines that
existed only for that, and more than a dozen of the fixed bugs were in them. Rules 6 would have added a further branch to each. No fixture had rules 5, a backlog, a queued trade or a hold
before acceptance, so nothing would have noticed a new format losing them.

## Decision

Stored data stays readable, and old programs are no longer served. A running network upgrades from 0.6.0 with rules 5 active. Every backup restores directly, so the
replica keeps all rules, and the member's books still fold a stream of any rules.

| part | before | now |
|---|---|---|
| member under rules 1 to 4 | fences, holds and revocations of its own, a check of the history epoch on each connection | It reports its rules, and waits (`activation.rs`). |
| member directory of format 1 | converted at the start | refused; 0.6.0 converts it |
| ids with spaces | a scan of the stream, and a look-up of each misspelled row: 518 lines | a refusal by date: 59 lines |
| `deposit` before rules 4 | wrote a journal | refused; the journal is still read |
| history chunks, log segments | format 1 until rules 4 | always format 2 |
| peers, nodes and clients before 0.6.0 | fallbacks | none |

## The fixture

`scripts/create-release-fixture` ran the real 0.6.0. The tests compare pending trades, events, statements, balances and agreements with its recorded answers, allowing only
further fields, and then settle every trade.

- **Dates.** The ledger's clock advances by at most `max_clock_step_ms` a batch. With the default of an hour and 300 ms batches, the fixture's date would leave the retention
  window 36 s into a test. The fixture has a step of 2 s. Fixtures made 400 days earlier and later, with libfaketime, both passed.
- **A trade that is accepted, but still in the outbox.** Pausing the replica and then the node did not give one: the replica never applied the group. The script copies the
  node's directory before the answer instead.

## Where the member waits

| option | result |
|---|---|
| Start the node, and suspend its outbox until the activation | Not built. It would queue trades meanwhile, but each task would need a state without a node epoch, which is what the deleted branches were. Its history epoch would also be stale after the runbook's second restore. |
| Wait before the outbox is opened | Chosen. No other module knows of earlier rules. The cost: a submission gets 503 instead of `queued`. |

Only a node that would start as the active one reports. A waiting standby's report would let the operator activate rules that the old active node cannot read.

## Recognising an older directory

A refusal must change nothing, so the evidence has to be in files that 0.6.0 already writes.

- **Replica.** 0.6.0 gives `owner` version 2 when rules 5 are activated. This release refuses version 1 unless the genesis has rules 5, and writes only version 2, so a restored
  ledger with earlier rules can restart. An activation that is still pending passes too, which is harmless: the replica implements all rules.
- **Member.** No file names the rules, so the node looks for files of format 1, the only ones that 0.6.0 converts. The first design required a stored statement of rules 5,
  and refused directories of 0.6.0 ([F384](bugs/F384-directory-without-statement.md)).

## Ids with spaces

| option | why not |
|---|---|
| Drop the check | `"T1 "` is rejected, the back office corrects it, and the trade settles twice (K36). |
| Refuse to start until the window has passed | It stops funding too, and after a restore of a 0.4.0 backup there is no other node to run. |
| Let the books note such ids | A checkpoint of 0.6.0 lacks them, and a counterparty's row can arrive late (F200). That is the scan again. |

So the node runs, and refuses only submissions with a date through the day after the activation of rules 4. The cost falls on a restored network from before rules 4: its members
must look for such ids once, and set `skips_padded_id_check`. With that setting, nothing protects a corrected id.

## What stayed, against the first estimate

- **The index's writer of format 1.** Index files are part of the certified snapshot. A date that began in format 1 continues in it, and a replica that replays the activation must
  produce the same files as a peer with 0.6.0. Chunks and segments are local, so they needed no switch.
- **The release of the policy's holds, the early idempotency keys, and the repeat of an early funding stop.** A restored backup of rules 3 has all three in its stream.
- **The refusal of dates that can have ids with spaces.** It serves no old program, but a restored ledger of 0.4.0, and F385 is its price.
- **The deposit journal's record of a confirmed entry.** The ledger forgets an outcome after 256 commands.

## Old backups

`tools/rehearse_restore.py` took backups with the real 0.4.0, 0.5.0 and 0.6.0, on three replicas, and followed the runbook with this release. The first run with 0.4.0 failed:
its `kairn init` wrote `allow_lost_majority`, which this release refuses by name. The changelog said so, but not the page that a restore follows.

The simulation no longer activates rules, because its members cannot run under earlier ones.
