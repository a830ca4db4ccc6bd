# F14: `cancel --file` read a `cancel` column the wrong way round

Status: fixed

A model testing the clients found it. A row with `cancel` = `no` was cancelled, and one with `yes` was refused. `hold` did the same.

**Cause.** The check of extra columns did not know the command. For a submission, such a flag must be false.

**Fix.** `input/instruction_flags.rs` reads a column that names the command's own instruction: it must be true, or false under a name such as `do_not_cancel`.
Accepting `yes` alone would have cancelled the empty rows of a sheet in which some rows are marked. So if a column marks one row, it must mark all.

**Rejected.** Skipping the rows that say `no`. Kairn acts on no extra column, and a wrong guess cannot be undone.

**Cost.** A file for `cancel` with a column such as `cancelled` = `no` needs `--ignore-column`; likewise for `hold` and `release`.

**Test.** `a_column_named_after_the_instruction_must_request_it_in_every_row`.
