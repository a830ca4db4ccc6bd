# Timings of a close

## The problem

Release 0.6.0 could not say why a batch was slow, or who delayed it. `exclusion_us` and `readmission_us` covered 4% of a 7 s close, and a profile of the
steps needed uprobes. A member that missed its call was listed as short of assets. With 200 ms batches the schedule slipped by 14 s while the last
finality read 44 ms. The shares of a machine's time came from shell scripts on each machine.

The figures below are from one 32-core virtual machine that other builds kept at a load of 50 to 400. They show that the instruments agree, and not how fast Kairn is.

## Steps

A replica marks the *end* of each step on its monotonic clock, and a duration is the difference of two marks. Timing each piece of work separately, as 0.6.0 did, omits whatever
nobody thought of. With marks, new work falls into some step, and a mark that a replica does not see only merges two steps. So the sum is the total by
construction, and the tests compare it with other clocks: the network's wall clock in simulated time, and the members' own records in `bench`.

The list is `CloseStep`. Messages carry names, so the close can be rebuilt without a change of the wire format.

Every replica records, because a record that only the leader kept would be lost when it is most wanted. Nothing is stored: a replay would produce the replay's times. Who did not answer is
deterministic, so a replay does restore that. The proper place for it would be the batch's report, which cannot change under rules 5.

## The members' verification

| Option | Verdict |
|---|---|
| A command in the log | a signature, a verification on every replica and history, for each member and batch. Not built. |
| A field in the next funding answer | changes a signed command, and comes a whole interval late or never. Not built. |
| A field on the submit stream | needs a gateway to forward it, and 0.6.0's would not. Not built. |
| The time at which the page was sent | free, but omits delivery and verification, which were 17 to 21% of a close in the runs here. |
| **A query to one replica, which passes it to its peers** | Chosen. A member already has that connection, and an old replica refuses an unknown query harmlessly. |

The report states an age, so no two clocks are compared. It waits 0.5 to 1 s, so that it does not compete with other members' statements.

- **Agreement.** In `market` with 40 member processes, the replicas' total for the slowest batch was 351.4 ms, and the members' own records gave 345.3 ms: 1.8% apart.
- **Mixed releases.** With one replica, one gateway and one member of 0.6.0, everything settled, and the timeline counted 2 of 4 members. A report to an old replica is lost.
- **Cost.** 320 members, 10 trades/s, 15 batches of 1 s, which is ten times the default rate of reports. A follower used 3.0 to 3.1 and 4.5 to 4.6 s of CPU under 0.6.0, and 3.8 to 3.9 and 4.0 to 4.1 s with
  the reports, in two alternating pairs. The noise exceeds the cost, and the third pair did not finish in the time allowed.

**A wrong first version.** The first report counted. A report that waits in a stalled replica's socket then makes an innocent member the last. Now the member repeats a report that took
over 100 ms, and the earliest time counts. That is why a record stays open for 30 s even when every member has reported.

## The last member to answer

The first table named one member as last in 4 of 5 batches. It merely had the highest id among the answers of one entry: at a 12 ms tick, most answers share an entry. A timeline now counts the ties,
and the metrics and `timings.md` name only a member that trailed all others. The metric to watch is the delay behind the second last, since somebody is always last.

## The slip

After a late `Freeze` the ledger moves the next close to the next multiple of the interval, so the slip is the difference of two consecutive closes, less one interval. One election can cause a
slip too, so the warning needs three late batches and 5 s. The counter has every one.

A chronic backlog with 200 ms batches, on the loaded machine: `kairn status` showed 69.8 s in 349 skipped closes, while the last batch's total was 113 ms. The report, which
computes it independently from the certificates, had 71.0 s at the end of that run.

## Counters

Each process samples `/proc` once a second on its own thread, which took 0.6 ms a sample on a replica. Sampling only on request would need somebody to ask every machine at the start and the end of the load.
A gateway accepts only members' keys, so it sends its samples to the replicas, in a field that 0.6.0 ignores.

What they cannot show:

- A stall of 50 ms vanishes in a load's averages, so the cause of a tail is often "none in its counters".
- The kernel does not separate sending from other system calls, and a tunnel's work appears as interrupts or other processes.
- Idle time has no reason attached. The hops and the steps say what the work waited for.
- Finality's limit is an estimate, with an assumed cost for each trade. It uses the mean fdatasync under load, so a contended disk raises it.
