# F124: three more statements of a file were ignored

Status: fixed

**Found by** a model testing the readers of input files.

**How it showed.** `release --file` released a row with `approval` = false, `authorised` = no or `release_approval_status` = pending. The count in the title `2027-01-09T10:00:00Z Records: 3` was not checked. A quote that was closed in a following row with a surplus field dropped that row.

**Cause.** A column without the command's own word declined only by a word such as `denied`. The `Z` became part of the label. The check of quotes expected the last line to have exactly the separators that precede the column.

**Fix.** A column whose name has only words of a decision declines if it is false or pending. The zone is left out of a label. The check of quotes also refuses more separators.

**Test.** `a_row_that_defers_or_declines_its_instruction_refuses_the_file`, `control_totals_reveal_a_truncated_file` and `error_names_the_line_and_the_cause`.
