# F225: the control total of a hold, release or cancel file is checked wrongly

Status: fixed

A model testing the member's input files found it.

**Symptom.** Both cases use a file with the columns `trade_id` and `amount`, and showed in every run.

- The file is complete, and its title `Total: 300` is right. One of its three trades has settled. `kairn hold --file` refuses the whole file: "the total amount is 200, but the control total is 300; the file may be incomplete".
  The other two trades are not held, and can settle meanwhile. I9 and I19 say that each trade succeeds or fails by itself. By the code, `--expected-total` does the same, and so does the unchanged repeat of a `cancel --file` that applied in part (I3).
- The file lacks a row, and ends with `Total,300`. The command holds two trades and exits with 0, so the third settles. `docs/cli.md` says that these commands refuse "a control total that does not match", and lists that form. As a title, the same total is checked.

**Cause.** `ReferenceRow::get_terms` (`kairn/src/commands/back_office/instruction_file.rs`) takes the amount from the pending trade, so a row without one counts as 0 in `Totals::compute`.
`ControlTotal::from_total_row` (`kairn/src/input/totals.rs`) reads only `REQUIRED_COLUMNS`, which is `trade_id`. It finds the label, no sum, and drops the row.

**Fix.** A row whose trade is not pending counts with the amount and the quantity that it states. A row of totals in such a file is also read under its extra columns of amounts and quantities.

**Test.** `a_control_total_covers_the_amounts_that_the_file_states` (kairn).
