# F245: a pending or lapsed approval still releases its row, and two names are read inverted

Status: fixed

A model testing the fix of [F199](F199-pending-approval-flag.md) found it. That fix is incomplete, and by the code it caused the last case. It is minor.

**Symptom.** `release --file` released each of these rows, although "an approval must not be false or pending" (I7). It showed in every run. With `approval` = `pending` or `approved` = `no`, the file is refused.

| column | value |
|---|---|
| `approval` | `not yet approved`, `to be approved`, `expired`, `missing`, `outstanding` or `withdrawn` |
| `approval_in_review` | true. With false, the file is refused |
| `approved_without_changes` | false. With true, the file is refused |

**Cause.** `parse_instruction_flag` (`kairn/src/input/instruction_flags.rs`) declines only the values on its lists, and applies `is_missing_approval_word` only to names. It splits a name into words, so `inreview` never matches one, and `without` inverts a name wherever it stands.

**Fix.** Under a name that states only the approval, a value must be a true flag, begin with an approval, or have a digit, as a date or an id has. Under other names with an approval word, the words for a lapsed approval decline too. `without` inverts only at the start of a name.

**Cost.** A column `approval` that holds a person's name needs `--ignore-column`.

**Test.** `a_row_that_defers_or_declines_its_instruction_refuses_the_file` and `a_descriptive_column_is_not_a_flag_of_the_instruction` (kairn).
