# F163: a count after a word is not checked, and a named approval is ignored

Status: fixed

A model testing the fix of F124 found it. That fix is incomplete.

**Symptom.** `submit` accepted a file of one row under the title `2027-01-09 10:00 CET Records: 3`. So it does with `GMT`, `AM`, `Export Records: 3` and `CET Rows: 3`, whereas `CET Count: 3` is refused (I6).
`release --file` released a row with `manager_approval` = false or pending, `risk_approved` = no, or `compliance_approval` = N, although "An `approval` must not be false or pending" (I7).
Both showed in 2 of 2 runs. Without the added word, each file is refused.

**Cause.** `ControlTotal::from_title` (`kairn/src/input/totals.rs`) drops only the zones `z` and `utc`, and sets `has_unknown_label` for `count` and the labels of totals, but not for `records` or `rows`.
`parse_instruction_flag` (`kairn/src/input/instruction_flags.rs`) takes a false or pending value for a refusal only if every word of the name is known.

**Fix.** A label that ends in `Records:` or `Rows:` is a row count, whatever precedes it. A column whose name ends in `approval` or `approved`, apart from `status` or a number, declines if it is false or pending, unless the name states a requirement.

**Test.** `control_totals_reveal_a_truncated_file` and `a_row_that_defers_or_declines_its_instruction_refuses_the_file` (kairn).
