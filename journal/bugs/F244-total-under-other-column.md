# F244: an instruction file's row of totals is still dropped under most column names

Status: fixed

A model testing the fix of [F225](F225-instruction-file-total.md) found it. That fix is incomplete. It is minor.

**Symptom.** A hold file lacks one of its three rows, and ends with `Total,300`. If its second column is `Amount (EUR)`, `gross_amount` or `value`, the command holds two trades and exits with 0, so the third can settle.
So does `Total,3` under a column of notes. `docs/cli.md` says that the totals cover the file's "own columns of amounts", and a title that would not be checked is refused. It showed in every run. Under `Amount`, the file is refused.
Under `Amount (EUR)` or `amount_eur`, a row with 999 also holds a trade of 100, although the amount "must be" that of the trade (I7).

The fix also refuses a complete file whose row of totals has `-` or `N/A` under a column that it does not sum: "the total quantity is 2, but the control total is -". In a data row, those count as empty.

**Cause.** `ExtraColumns::iter_measures` (`kairn/src/input/columns.rs`) reads only the names that `classify_name` lists, and skips only empty cells. `ControlTotal::from_total_row` accepts a row that yields no total.

**Fix.** A row of totals that has a number, but yields no checked total, refuses the file and names the column. Placeholders count as empty.

**Rejected.** Reading `Amount (EUR)` as an amount: it often has major units, and trade files that have it beside `amount` pass today. A data row's value under such a name is therefore not compared with its trade.

**Test.** `a_control_total_covers_the_amounts_that_the_file_states` (kairn).
