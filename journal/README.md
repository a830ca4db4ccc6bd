# Journal

Each entry records one design decision or measurement: the problem, the options with their figures, and what failed. An entry describes its own time, so the [manual](../README.md#documentation) overrides it.
[`bugs`](bugs) has one report for each bug, by id.

## Rules 6 and the business day

- [The design of rules 6](rules-6.md)
- [The business day](business-day.md)
- [The business day at the member](business-day-member.md)
- [The end-of-day sweep](sweep.md)
- [The operator as m of n keys](quorum.md)
- [Defaults, and the removal of a member](defaults.md)
- [Holders of record, an instrument's life, and distributions](asset-servicing.md)
- [The close of rules 6](close.md)
- [The path from the close of a batch to its finality](close-path.md)
- [The cost of a close, an opening and the end of an outage](close-cost.md)
- [Resolving gridlock](gridlock.md)
- [Matching, conflicts and shared trade ids](matching.md)
- [What a batch costs the ledger under rules 6](rules-6-cost.md)
- [Rules 6 on a replica](replica-rules-6.md)

## The ledger

- [Netting with arrays](netting.md)
- [Exclusion on edges](exclusion.md)
- [Readmission](readmission.md)
- [The backlog of rolled trades](backlog.md)
- [Retry slices, in rules 1 to 3](retry-slices.md)
- [The ledger's pipeline: stages, phases and their cost](pipeline.md)
- [Work between the close and the certificate](finality.md)
- [Certifying a statement's trades](statements.md)
- [Custody: caps, reservations and the register](custody.md)
- [Exactly-once commands, node epochs and order](exactly-once.md)
- [Ledger time from a majority's clocks](clock.md)
- [What a pause stops, and how the clock goes back](pause-and-rewind.md)
- [The funding timeout under repeated faults, and for late members](funding-timeouts.md)

## Consensus and recovery

- [Consensus: openraft behind a narrow API](consensus.md)
- [The active set: restarts after the loss of a site](active-set.md)
- [Rejoin: restarting from an old or empty disk](rejoin.md)
- [Timeouts from measured times](slow-replicas.md)
- [Three sites](sites.md)
- [Backup and restore](backup.md)
- [A backup that is restored only on a later replica (F296)](restore-on-a-later-replica.md)
- [Upgrades start from 0.6.0](upgrade.md)

## Acknowledgements

- [Acknowledgements without a tick](acknowledgements.md)
- [The floor of an acknowledgement](floor.md)
- [How long a member waits before it signs a group](grouping.md)
- [Gateways](gateways.md)
- [Who sends an entry's bytes](dissemination.md)
- [A member whose replica lags](hedging.md)
- [Funding calls and statements from two replicas](hedged-pages.md)
- [The leader's flow control](flow-control.md)
- [Overload of market traffic](overload.md)
- [The dealer's collapse, and shares under overload](overload-shares.md)
- [Who verifies a signature](signatures.md)
- [Identity, transport and client failover](identity.md)

## Storage

- [Log, history and snapshot files](storage.md)
- [Stored format 3](storage-format-3.md)
- [What storage costs a `market` trade](storage-cost.md)
- [Ten days of history](history.md)
- [Writing a trade once](history-layout.md)
- [History as durable as the log](history-repair.md)
- [The trade-id index](deduplication.md)
- [A member that lost its disk](member-checkpoints.md)
- [Page faults on the critical path](memory.md)

## The member node

- [The member node](member.md)
- [The member's outbox](outbox.md)
- [The member's books under rules 6](books.md)
- [Several nodes of one member](standby.md)
- [A standby's lease, and its copies](lease.md)
- [Independent tests of the takeover, the quorum and the close-out](takeover-and-default-tests.md)
- [Event cursors across a restore](cursors.md)
- [The member API under rules 6](member-api.md)
- [Limits of the HTTP servers](http-limits.md)

## Interfaces

- [The member interfaces with 10 and 1,000,000 trades](interfaces.md)
- [What a file may say, and what a deposit without a reference does](input-files.md)
- [Safe defaults](safe-defaults.md)
- [ISO 20022](iso-20022.md)
- [The FIX acceptor](fix.md)
- [Console and metrics](console.md)
- [Making an outage visible](outages.md)
- [Timings of a close](timings.md)

## Measurements

- [Market traffic at the capacity](market-capacity.md)
- [A record day, and a million trades a second](record-day.md)
- [Market traffic under rules 6](market-rules-6.md)
- [Pacing and key tables on separate machines](market-pacing.md)
- [The baseline: market traffic at the brief's size](market-baseline.md)
- [The baseline](baseline.md)
- [Peak load on one core](peak.md)
- [A million trades a second on five 8-core machines](capacity.md)
- [What a replica's processor is spent on](replica-cost.md)
- [What a market trade costs the ledger's three stages](stage-cost.md)
- [What limits 10,000 members and 10,000,000 trades a second](ten-million.md)
- [A fair TigerBeetle driver](peers.md)
- [Measurements of releases 0.5.0 and 0.6.0](measurements-0.5.md)
- [Measurements up to release 0.4.0](measurements-0.4.md)

## Tests and the audit

- [One test harness](testkit.md)
- [Deterministic simulation](simulation.md)
- [Generated workloads](workloads.md)
- [Replay](replay.md)
- [Checking a run without gathering its trades](run-checks.md)
- [One model of the rules](checker.md)
- [The auditor](audit.md)

## Reviews

- [The independent check of release 0.7.0](release-check-0.7.md)
- [Import cycles](import-cycles.md)
- [An independent check of three changes of 0.7.0](independent-check-0.7.md)
- [A check of the active set](active-set-check.md)
- [The independent check](independent-check.md)
- [The connector, a first client, and the earlier bugs under rules 6](connector-check.md)
- [An independent check of the promises](promise-check.md)
- [The promise check rewound the clock too early](promise-check-clock-repair.md)
- [Checks that had become weaker](restored-checks.md)
- [Statements of the manual that disagreed](conflicting-statements.md)
- [Independent review](review.md)
- [Review of rules 4, the repair of history and the new harness](review-0.5.md)
- [The known faults of 0.4.0, and their tests](review-faults.md)
- [Review against the libraries' source](review-libraries.md)
