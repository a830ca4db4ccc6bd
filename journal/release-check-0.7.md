# The independent check of release 0.7.0

A model that wrote none of the product extended [`tools/promise_check`](promise-check.md) to rules 6, read the code behind the new promises, and tested it on real processes.
All builds were optimised, without LTO. The host's load average was 100 to 300, so no run says anything about speed.

## What the check gained

It had no trade with optional terms, and no standby that takes over by itself. It now has 44 promises, of which these 13 are new.

| promise | source | load or fault |
|---|---|---|
| Order | guarantees: ordered streams, versions | Every request; a row with `hold` that a proxy delivers after its release |
| Dates, Calendar, Sweep | settlement: the business day; member: the sweep | Trades for today and the next two days. The operator ends today and opens tomorrow 8 s later, while the leader and the sweeping node are killed at both times. |
| Kinds, Successors, Splits | settlement: kinds, repos, partial settlement | Free deliveries and payments that the credited party submits first. Repos whose first leg is held, split up to twice, and partly cancelled. |
| Projection | member API: projected funding | Reads from both nodes of two members |
| Takeover | guarantees: a standby | Pauses, kills and erased disks until the lease expires; a lost disk during an outage, with two copies |
| Defaults, Quorum, Servicing | runbooks; issuers | A close-out; too few approvals and a repeated proposal; a bond's block, redemption and retirement |
| ActiveSet | guarantees: a lost site | Two replicas die. The other three then restart at once, one on an empty disk. |

Two new members trade as in `market`: under matched agreements, both at once, a tenth of the matches up to 4 s late, half of the ids with 52 characters, and 5% in an instrument that the seller lacks.
The older seven are the `mixed` part. A tenth of the rate is `market`, so this checks its paths and not its volume.

**The projection is checked exactly.** A model follows the member's events. Each read must equal it after some prefix that has the last acknowledged trade: every balance, net, shortfall and surplus, and each date's.
Only while purchases and sales of one instrument both wait for the member's own cover is the shortfall an upper bound, as the manual says. Reads during a default, a wrong majority of clocks or a loss of data are exempt.
`unauthorised` and the worst case are not checked.

`test_business_day_checks.py` and `test_checker.py` corrupt a correct record for each new rule. Takeover, Defaults, Quorum, Servicing and ActiveSet compare single answers with the manual, under the one rule for observations.

## Finds

| find | how | state |
|---|---|---|
| [F491](bugs/F491-due-date-after-clock-jump.md): after a corrected clock jump, projections count later trades as due | The first two full runs: 351 of 653 and 202 of 594 projections. With the books' due date in the model, the second had no violation. | fixed |
| [F492](bugs/F492-distribution-by-two-records.md): one event pays twice, from two records with other holders | Reading `distribute` | fixed |
| [F493](bugs/F493-restored-day-is-swept-again.md): a restore that is over an hour old repeats a lost sweep | Reading the condition for registering a threshold | fixed |
| [F490](bugs/F490-release-of-split-child.md): the release of a child that was split again ends no dispute | An unexpected `superseded` among random instructions | fixed |
| The loss runbook omitted an issuer's blocks and retirements | A restore after a redemption | added |

## What held

| subject | test |
|---|---|
| F425 | Registrations by a leaked key: without a permit, with another issuer's, with a replaced one, and after the owner's; with a restart of every node |
| F427, defaults, blocks, retirements, distributions, sweeps | Nine runs of about 1,300 random requests on three members, six with servicing. Both parties and a rebuilt node agreed on each trade, holders equalled the statements, and the audits passed. |
| F440, F441 | A twice split sale over 28 simulated days. Two random runs of 22 days, with late matches, holds, conflicts and rebuilt nodes. |
| Officers, recovery keys, a defaulter | None could deposit, withdraw, or read a balance or the history. A proposal with a repeated, foreign or replaced approval was refused. |
| Holders and distributions | Eight other keys could neither read nor change an instrument. Nine rows that misuse the reserved prefix were rejected. |
| Stored format 3 | 140,000 trades with all printable characters, 6,000 shared prefixes, extreme sizes and 70,000 distinct predecessors. Streams were equal after a kill and rebuilds. The audit refused each of 25 flipped bits. |
| The leader's placement | With 40 ms round trips to one replica, it handed over both times that it was elected. No acknowledgement took over 0.6 s, and none was lost. |

F426, F428, the leader's two-tier queue, the limit on unbooked rows and hedged pages were only read. The runs pass through them, but no check shows that they acted.

## Replaced tests and promises

- The outbox's test of a 16th for new trades is as strict as that of a half, and bounds both sides. The phone test's new locator finds the same badge.
- K9 had lost its expected failure, which is restored. K22, F323, F336 and F385 have none.
- Each promise in `docs/guarantees.md` that says less than in 0.6.0 follows from a planned feature. One clause had been cut by mistake, and is restored: a batch has a settlement digest only with its certificate.

## The check's own errors

| report | cause | change |
|---|---|---|
| 16, and later 9, final reads of a batch failed | The client's timeouts of 3 s, on the overloaded host. The audits of the same directories passed. | The read has the default 10 s, and is repeated only if the connection timed out. |
| The load timed out during the delayed reinstatements | Twelve trials took over 90 s in one suspension. | The same trials, in four suspensions |
| A closed batch carried no waiting trade; a suspended member had a new trade | Both are right. The trade was a child of a split. | The model |
| A release did not find its trade | Wrong clocks had rejected the row. | It is repeated until it is accepted. |

## Runs

| commit | run | violations |
|---|---|---|
| 3289b6b7 | seeds 11 and 12, with 233,000 and 238,000 settled trades | only F491 |
| 3289b6b7 | seed 21, `--recoveries` | none |
| f32e9991 | seed 13 | projections after the clock jump, as in F491, and two of the errors above |
| 09ef86a3 | seed 14, with 274,000 settled trades | none |
| 09ef86a3 | seed 22, `--recoveries` | only the open [F356](bugs/F356-failed-chunk-stays-retained.md) |
| 5d2ce30f | seed 15, with 228,000 settled trades | none |
| 1bc11501 | seed 34, `--recoveries` | none |
| 1bc11501 | seeds 31, 32 and 33, with 267,000, 240,000 and 371,000 settled trades | none |

## The other checks of 1bc11501

The only later change of code is the auditor's fix of [F530](bugs/F530-audit-misjudges-overdue-child.md), which a new simulation seed found.

- Of the 182 reproductions of earlier bugs, 158 pass unchanged, 19 pass after [an adaptation](connector-check.md#the-reproductions-of-earlier-bugs), and 3 are retired. One case of K7, and F323, still show their bugs.
- A real 0.6.0 network was upgraded under load, with a backlog, holds and queued trades, on three and on five replicas.
- Backups of 0.4.0, 0.5.0 and 0.6.0 restored and passed the audit, and every runbook's rehearsal passed.
