# F329: a future settlement date in a title row is ignored unless its label comes first

Status: fixed

A model testing the input files found it. It needs no fault.

**Symptom.** `kairn submit` accepts a file under each of these titles, with a date 30 days ahead, and the trade settles in the next batch:

- `Desk:,Rates,Settlement date:,DATE,,,`, the usual form of a spreadsheet's export
- `Count: 1; Value date: DATE`, whose count is checked
- `Settlement date DATE`

I7 promises that a title row with a future date refuses the file, and `docs/cli.md` says that a title "is checked like a column". Each title showed it in every run.
With the same two labels in the other order, the file is refused. By the code, a `Status: cancelled` or `Side: sell` after another label is ignored too, and `deposit` has the same check.

**Cause.** `ExtraColumns::new` (`kairn/src/input/columns.rs`) splits a title at its first `:` or `=`, and classifies only the text before it. The rest is one value, and `parse_earliest_date` reads only its first word.
A title without a separator gets `ColumnKind::UnrelatedDate`. Only currency codes and control totals are searched in the whole title.

**Fix.** `title_labels.rs` lists each label that ends with `:` or `=` and its value, and each date after a label for a settlement date. Each is checked like a column, in addition to the whole title, so no file that was refused is accepted now.
A label without `:` or `=` counts only before a date: in `Desk,Rates,Status,Side` nothing says which fields are labels.

**Cost.** A file whose later label contradicts the rows is refused, until it is corrected or `--ignore-column` names that label.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's three titles settled the trade without the fix, and are refused with it.
