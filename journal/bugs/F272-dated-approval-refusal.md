# F272: a refused approval still releases its row if the cell has a digit

Status: fixed

A model testing the fix of [F245](F245-approval-values.md) found it. That fix is incomplete. It is minor.

**Symptom.** `release --file` released a held trade whose `approval` was `rejected 2027-01-08`, `expired 2027-01-08`, `not approved (2nd reviewer)`, `needs 2nd approval`, `approved, then revoked` or `none` (I7).
It showed in every run. With `rejected` alone, the file is refused. `released_without_approval` = true releases too, and false is refused.

**Cause.** `is_missing_approval` (`kairn/src/input/instruction_flags.rs`) compares only the whole value with the words of a refusal, and takes any value with a digit for a date or an id.

**Fix.** A word of refusal anywhere in the value declines it. Under a name that states only the approval, so does a negation or a word such as `needs`.

**Test.** `a_row_that_defers_or_declines_its_instruction_refuses_the_file` (kairn).
It failed for each of three undone parts: a word of refusal, a negation or `needs`, and `without` inside a name.
