# F101: a control total after a date or a number in its title was not checked

Status: fixed

A model testing the fix of [F15](F15-unrecognised-column.md) found it. A file whose amount was cut from 125000 to 125 was accepted under the titles
`2027-01-09 Total: 125000`, `File 7,Record count,2` and `Total value: 125000 cents`.

**Cause.** `ControlTotal::from_title` read only the label before the title's first digit, and refused an unknown label only if no letter followed.

**Fix.** It reads every number of a title with the label before it. A known label is checked. A number other than a date, after an unknown label with `total`, `sum` or `count`, refuses the file.

**Rejected.** Refusing every such title: `Export 2027-01-09,Count,2,Total,125000` is unambiguous, and a correct file should pass.

**Cost.** A title such as `Total Bank, 9 January 2027` needs `--ignore-column`. A number before its label, as in `2 records`, is still no control total.

**Test.** `control_totals_reveal_a_truncated_file`.
