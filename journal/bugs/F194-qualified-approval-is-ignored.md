# F194: an approval whose name has a qualifier is still ignored

Status: fixed

A model testing the fix of [F163](F163-count-after-a-word-and-named-approval.md) found it. That fix is incomplete.

**Symptom.** `release --file` released a row in which `approved_by_manager`, `approval_level_2` or `manager_authorised` was false, although "An `approval` must not be false or pending" (I7).
It showed in 2 of 2 runs. With `manager_approved`, `level_2_approval` or `authorised`, the file is refused.

**Cause.** `parse_instruction_flag` (`kairn/src/input/instruction_flags.rs`) accepts unknown words only before a final `approval` or `approved`.

**Fix.** Any name with a word for approval or authorisation declines if its value is false or pending, unless it states a requirement or a negation. A hold needs no approval.

**Test.** `a_row_that_defers_or_declines_its_instruction_refuses_the_file` (kairn).
