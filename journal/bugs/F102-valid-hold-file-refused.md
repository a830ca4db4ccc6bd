# F102: hold files that 0.5.0 read correctly were refused

Status: fixed

A model testing the fixes of [F14](F14-cancel-column.md) and [F9](F9-stray-quotes.md) found it, before their release. `hold --file` refused the columns `is_held_by_counterparty`,
`hold_reason_code` and `days_on_hold`, and a quoted reason of two lines that ended with `Call Bob, then Al`.

**Cause.** 0, 1 and false counted as the instruction's flag under any name with its word. In a file of two columns, any line with one comma had the form of a row.

**Fix.** A name with a word such as `reason` or `days`, and the descriptive fields of a pending trade, hold no flag. A quoted field is a note if each separator in it follows text
and precedes a space and more text: its opening quote directly follows a separator, so the file's rows have no such space.

**Rejected.** Exempting every name with `by` or `counterparty`, which would release a row whose `release_approved_by_counterparty` is N.

**Cost.** Two stray quotes that are valid CSV still merge rows if every separator between them has that form, unlike the one before them. A note whose last line is `Bob,Al` is still refused, with its line.

**Tests.** `a_descriptive_column_is_not_a_flag_of_the_instruction`, `separator_in_a_sentence_does_not_make_a_line_of_a_note_a_row`.
