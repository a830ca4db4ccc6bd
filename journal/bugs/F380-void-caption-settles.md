# F380: rows apply under a caption such as `Void`

Status: fixed

A model comparing the closed schema with 0.6.0 found it. No release has it. It needs no fault.

**Symptom.** Each of these files was applied with exit code 0, and 0.6.0 refuses it:

| command | title |
|---|---|
| `submit` | `Void`, `Reversal`, `Do not settle`, `FOP`, `Void: DATE`, `Settlement date T+2`, `Settlement date 09FEB2140`, or a value date that is today only if the day comes first |
| `deposit` | `Reversal`, `Void` |
| `release`, `cancel`, `hold` | `Keep on hold`, `Do not release`, `Do not cancel`, `Do not hold` |
| `agreements` | `Matched`, `Revoked` |

**Cause.** The word lists for columns also served the titles, and were deleted with the guessing. A column is now refused unless it is declared, but a caption is still skipped.

**Fix.** `input/titles.rs` refuses a label or caption that is only such a status, `T+2`, and a due date whose format is unknown or may mean a later day. As in 0.6.0, `Void trades` and `Storno` pass. Only a mapping's `titles` stops every caption.

**Tests.** `kairn::a_title_that_may_change_the_rows_refuses_the_file`, `kairn::a_caption_refuses_only_the_commands_that_it_contradicts`.
