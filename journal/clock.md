# Ledger time from a majority's clocks

## Problem

`Freeze` carried the leader's own time. With that clock a year ahead, the next batch closed next year, which
reset daily cash limits. After 143 batches the retention floor passed today, and every trade was rejected.

## Options

Only the last was built.

| option | why not |
|---|---|
| A smaller step per batch | It only delays the damage, and slows the recovery after an outage. |
| Followers refuse to attest a wrong time | The `Freeze` has committed by then. |
| Signed times inside `Freeze` | It needs new rules, so it would not protect a network that has not activated them. Replicas are not assumed to lie. |
| The median of those who answer | With two of five down, two wrong clocks are the median. |
| **Bounds from a majority of all voters** | Chosen. |

Each replica polls the voters twice a second. A reading is an interval as wide as its round trip, kept
relative to the monotonic clock. The lower bound is the latest time that a majority has reached, and the upper bound
the earliest that a majority has not passed. The estimate starts at the lower bound, and moves only when a
bound excludes it. A unit test tries every assignment of correct, silent, slow and fast clocks to up to seven voters.

The lower bound alone is safe, but one slow clock among three running replicas would hold the date back. For the same reason, a
new leader's time is at least the ledger's plus the monotonic time since, as far as the upper bound allows.

The rule that limited a fast leader to one `Freeze` per interval is no longer needed, and is deleted.

## A cluster that is being upgraded

Release 0.4.0 reports no clock. **Wrong guess:** that its HTTP `date` header would do; the server turns that off.
Until a majority is upgraded, an upgraded leader uses its own clock only within a minute of the
ledger's. Otherwise it continues by its monotonic clock, and hands over after two seconds. A 0.4.0 leader still uses its own clock.

## A postponement that a `Freeze` undid

A test of the web pages set the next close a year ahead, and once saw 120 more batches settle. The leader had proposed a `Freeze` before it applied the
`SetSchedule`. The ledger took that `Freeze` as a year early, which is what a wrong clock leaves behind, and returned the schedule to the present.
The operator's command was acknowledged and had no effect. Release 0.4.0 has the same race.

| option | why or why not |
|---|---|
| The leader proposes no `Freeze` while an operator's command is in the log and not applied | It needs the contents of entries that are not yet decoded, and puts safety into the scheduler. |
| The ledger ignores a `Freeze` before a close that the operator set | Chosen. A leader that has applied the command never proposes one, so nothing else is lost. It needs rules 4. |

The auditor still accepts such a `Freeze`. The simulation had missed the race because it never moved the schedule. It now has the fault `postpone-close`, and the defect `postponement-lost`.
