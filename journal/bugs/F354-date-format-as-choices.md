# F354: a date format with slashes after a flag's name counts as a list of choices

Status: fixed

A model testing the fix of [F352](F352-type-with-choices.md) found it. It is a regression of the fix of [F341](F341-column-name-with-suffix.md), which the fixes of F347 and F349 left. It is minor, and needs no fault.

**Symptom.** In every run of `submit` and `deposit`:

- A valid file with a past date under `Approved (DD/MM/YYYY)` or `Confirmed (DD/MM/YYYY)` is refused. Nothing is sent, and the error names `--ignore-column`.
- A file with a future date under `Matching (DD/MM/YYYY)` is applied, although I7 promises a refusal. That header is unusual.

`cli.md` says that with a suffix other than its choices, such a column "counts as any other column". It does with `(DD-MM-YYYY)`, and with the program from before the fix of F341.

**Cause.** `classify_without_suffix` (`kairn/src/input/columns.rs`) takes any suffix with a `/` as choices. So `Approved (DD/MM/YYYY)` is a `RequiredFlag`, which must be true. `Matching (DD/MM/YYYY)` is a `Mode`, which ignores a date.

**Fix.** A date format never counts as a list of choices.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's cases fail without the fix, and pass with it.
