# F199: a true flag for a pending approval is ignored

Status: open

A model testing the fix of [F194](bug-F194-qualified-approval-is-ignored.md) found it. That fix is incomplete, and by the code it caused the last case below. It is minor.

**Symptom.** `release --file` released a row in which `approval_pending`, `pending_approval`, `awaiting_approval` or `not_approved` was true, or `required_approval` was `pending`, although "an approval must not be false or pending" (I7).
It showed in 2 of 2 runs. With `approval` = `pending`, `awaiting` or `not approved`, the file is refused.

**Cause.** `parse_instruction_flag` (`kairn/src/input/instruction_flags.rs`) skips a name with a requirement word or a negation, whatever its value. F194 added `required`, `pending` and `awaiting` to those words.

**Proposed fix.** A name with an approval word declines if its value is undecided, or if it is true and the name has `pending`, `awaiting` or a negation but no requirement.

**Test.** `test_release_with_a_pending_approval_is_refused` in `tests/known_issues` is expected to fail. No fix was attempted yet.
