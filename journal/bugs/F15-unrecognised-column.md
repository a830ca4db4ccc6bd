# F15: a reference, a mode or a total under another name was ignored

Status: fixed

A model checking other testers' leads found it. `Payment Reference` was ignored, so a payment was credited twice. `Agreement Mode` = `matched` left an agreement
trusted. `Total: EUR 125007` was no control total, so a cut amount settled.

**Cause.** `classify_column` had no kind for a reference or a mode, and a total had to start with a digit.

**Fix.** A deposit file without a `reference` column is refused if another column looks like one. An agreement is refused if any cell states a mode that the row
would not set. A total may name the network's currency, and a title that looks like a total, but has an unknown label, is refused.

**Rejected.** Reading `Payment Reference` as the reference. A file that 0.5.0 credited under derived references would be credited again.

**Cost.** Such files need the standard name, or `--ignore-column`. A reference under a name with no resemblance, such as `Beleg`, is still an extra column.

**Tests.** `the_files_of_the_other_commands_are_checked_too`, and `control_totals_reveal_a_truncated_file`.
