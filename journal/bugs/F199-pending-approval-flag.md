# F199: a true flag for a pending approval is ignored

Status: fixed

A model testing the fix of [F194](F194-qualified-approval-is-ignored.md) found it. That fix is incomplete, and by the code it caused the last case below. It is minor.

**Symptom.** `release --file` released a row in which `approval_pending`, `pending_approval`, `awaiting_approval` or `not_approved` was true, or `required_approval` was `pending`, although "an approval must not be false or pending" (I7).
It showed in 2 of 2 runs. With `approval` = `pending`, `awaiting` or `not approved`, the file is refused.

**Cause.** `parse_instruction_flag` (`kairn/src/input/instruction_flags.rs`) skips a name with a requirement word or a negation, whatever its value. F194 added `required`, `pending` and `awaiting` to those words.

**Fix.** The words of a name give its polarity. A negation, or a word such as `pending`, `missing` or `denied`, inverts an approval's flag, and a denial beside the command's own word, as in `release_denied`, is its opposite.
An undecided or denied value declines under any name with an approval word.

**Cost.** The words are English, and a name outside these lists is still ignored.

**Test.** `a_row_that_defers_or_declines_its_instruction_refuses_the_file` and `a_descriptive_column_is_not_a_flag_of_the_instruction` (kairn).
