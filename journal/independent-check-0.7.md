# An independent check of three changes of 0.7.0

A model that wrote none of the code read the closed schema, the deletion of the code for older programs, and the timings of a close. It then ran a debug build of `8fa7caf7` beside the
released 0.6.0, as separate processes on one overloaded machine.

| find | result |
|---|---|
| [F380](bugs/F380-void-caption-settles.md): rows apply under `Void`, `Reversal` or `Do not release` | fixed |
| [F381](bugs/F381-windows-1252-titles.md): Windows-1252 hides a future date, and breaks `--ignore-column` | fixed |
| [F382](bugs/F382-stall-names-members.md): `stalled` names the awaited members to every member | fixed |
| [F383](bugs/F383-descriptive-title-refused.md): `Report: Daily trades` refuses the file | fixed |
| [F384](bugs/F384-directory-without-statement.md): a member's directory without a statement is refused | fixed |
| [F385](bugs/F385-unreadable-activation-refuses-trades.md): lost history makes a node refuse current trades | narrowed |

## Input files

Both programs got the same 101 files, among them cases of F329, F341, F345, F347 to F349, F352, F354 and F357.

| | before the fixes | after |
|---|--:|--:|
| 0.6.0 refuses, and this release applies | 38 | 2 |
| 0.6.0 applies, and this release refuses | 16 | 14 |

The remaining 2 are `Settlement date: 00:00` and `Status: 20200101`, which contradict no row. Of the 14, two have an unknown column, as intended, and the others are F383.
Every extra column was refused. The reproductions of F357, F363 and K22 hold, with and without their triggers.

A node of each release got 75 requests, about half with an unknown field or parameter. The documented ones had the same status on both, and no route under `/v1` accepted an unknown name.
The page, `/openapi.json` and the health checks ignore parameters. Python refused an unknown field in a constructor, a dictionary and an agreement.

## The upgrade

- `tools/rehearse_upgrade.py` passed from 0.6.0, in one run: 7,770 trades under load, one replica going back, and no violation in the audits. It has no gateway.
- Networks that 0.6.0 began under rules 3 and rules 5 were upgraded with a stopped idle member, a standby that was then promoted, a held trade, and a killed node with a queued trade. The first also had a replica
  that had stopped while the activation was pending. Every directory opened, the queued trade settled, the hold stayed, and the audits passed.
- As documented, the first network then refused trades of the activation's date. With an activation 20 days earlier, it accepted them.

**`restart_keeps_a_flagged_conflict_whose_unflagged_copy_was_answered`.** The flake was the test's. Its old set-up failed in 18 of 30 runs, always at the assertion that the trade is not held before the crash. A flagged
conflict may hold it at any time. The new set-up keeps every assertion, and passed 40 of 40 runs. With the cause of F171 planted again, it failed 20 of 20, at the last assertion.

**`release_for_a_counterparty_*`.** Their gate delayed one query, which the node repeats after a second. Each row is 16 concurrent runs on one core.

| version | runs with a failure |
|---|--:|
| as it was | 12 |
| The gate also delays the repeats of any query. | 14 |
| It delays only the repeats of a search. The count test waits for two batches, not for a further trade that an early request would count. | 11 |
| That test also ends by waiting for an empty list of pending trades, not for a look-up. | 0 |

In the third version the trades had settled, but the buyer's queries timed out. The look-up reads history, whose thread has a low priority, and a member has two concurrent reads. That cause is a guess, and was not tested.
No defect was planted in the changed count test.

## Timings

After a funding timeout, 25 routes were searched for the late member's BIC: `status` and `batch` with four kinds of key, another member's API and metrics, and the console without a token. Only `batch` with the operator's
or an auditor's key had it. By the code, gateways refuse every query and have no metric for each member, and the pages insert only text nodes; no browser was used. F382 was in the one route that needs a stall.
