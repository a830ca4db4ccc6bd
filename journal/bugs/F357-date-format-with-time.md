# F357: a date format with a time counts as a list of choices, and `(Y/-)` counts as a date format

Status: fixed

A model testing the fix of [F354](F354-date-format-as-choices.md) found it. It is minor, and needs no fault.

**Symptom.** In every run of `submit` and `deposit`:

- A valid file with a past date under `Approved (DD/MM/YYYY HH:MM)`, `Approved (dd/mon/yyyy)` or `Approved (date/time)` is refused. Nothing is sent, and the error names `--ignore-column`.
  A file with a future date under `Matching (DD/MM/YYYY HH:MM)` is applied, although I7 promises a refusal. Both are regressions of the fix of F341, which the fix of F354 left.
- A row with `Y` under `Cancelled (Y/-)` or `Hold (Y/)`, or with `D` under `Deleted (D/-)`, is applied, although `cli.md` says that a flag may have its choices after its name (I7).
  The fix of F354 caused this. The program from before the fix of F341 applies such a row too.

**Cause.** `is_date_format` in `classify_without_suffix` (`kairn/src/input/columns.rs`) is true if every letter is `y`, `m` or `d`. That excludes a time, and includes a single `Y`.

**Fix.** No name is classified any more. A column that the command does not read refuses the file, unless the user declares it ([input-files.md](../input-files.md)).

**Test.** `tests/regressions/interfaces/test_unknown_input.py`.
