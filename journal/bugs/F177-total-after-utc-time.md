# F177: a control total after a time in UTC is not checked, or refuses a correct file

Status: fixed

A model testing the fix of [F163](F163-count-after-a-word-and-named-approval.md) found it. It is a regression of that fix, and undoes part of F124's.

**Symptom.** `submit` accepts a file of one row under the title `2027-01-09T10:00:00Z Number of trades: 3`, and likewise with `NbOfTxs: 3`, `Records=3`, or the zone `UTC`.
It refuses a correct file under `2027-01-09T10:00:00Z Count: 1` or `Total: 100`, which `docs/cli.md` allows "also after a date or a number", and advises `--ignore-column`. It breaks I6.
It showed in 2 of 2 runs. Without the zone, each title is checked.

**Cause.** `ControlTotal::from_title` (`kairn/src/input/totals.rs`) no longer drops the words `z` and `utc`. The rule that replaced this covers only labels that end in `Records:` or `Rows:`.

**Fix.** The zones `Z` and `UTC` are left out of a label again, beside the rule for `Records:` and `Rows:`.

**Test.** `control_totals_reveal_a_truncated_file` (kairn).
