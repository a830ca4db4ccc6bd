# F100: a release file released rows that it marked as still held

Status: fixed

A model testing the fix of [F14](F14-cancel-column.md) found it. `release --file` with a `release_date` in 2099, `keep_on_hold` = Y or `release_approved` = denied exited with 0,
and the trade settled. `cancel` did the same with `keep` = Y or `do not cancel`.

**Cause.** Every instruction was exempt from the check of future dates, although only a hold is harmless early. Only true and false counted as a flag, and only under the command's own word.

**Fix.** Only a hold is exempt. `input/instruction_flags.rs` also refuses a true flag that asks for the opposite, a phrase such as `do not cancel`, and anything but an
approval under a name such as `cancel_approved`.

**Rejected.** Refusing every value that is no flag under a name with the command's word: `cancel_source` and `release_approved_by` are ordinary. Searching free text for a negation:
"client does not hold it" is a reason to hold.

**Cost.** A release or cancel file with an unrelated future date needs `--ignore-column`. The check knows a list of English words, so a column in other words is still only an extra column.

**Test.** `a_row_that_defers_or_declines_its_instruction_refuses_the_file`.
