# F275: a hold file's total is still dropped if it is in the column of dates

Status: fixed

A model testing the fix of [F244](F244-total-under-other-column.md) found it. That fix is incomplete. It is minor.

**Symptom.** A hold file has the two documented columns, `trade_id` and `trade_date`. It lacks one of its two rows, and ends with `Total,2`. The command holds one trade and exits with 0, so the other can settle.
It showed in every run. With the same row under a column `note`, the file is refused, because the total would not be checked.

**Cause.** `ControlTotal::from_total_row` (`kairn/src/input/totals.rs`) reads the required and the extra columns. `trade_date` is an optional one, so it is in neither.

**Fix.** The optional columns count like extra ones.

**Test.** `a_control_total_covers_the_amounts_that_the_file_states` (kairn).
It failed without the optional columns.
