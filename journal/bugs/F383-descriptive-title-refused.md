# F383: a title with a descriptive label refuses the file

Status: fixed

A model comparing the closed schema with 0.6.0 found it. Nothing is sent, and the error names the title and an option that works.

**Symptom.** `Report: Daily trades`, `Source: X`, `Exported by: Ops`, `Currency: €` and the two cells `Trades,Rates desk` refuse a file that 0.6.0 accepts. So do `Trades excluding cancelled`,
and a harmless future date, as in `Next coupon payment date: DATE` or a hold's `Hold until DATE`. That undoes the fixes of F345 and F349 for titles.

**Cause.** A label counts as a column, and an unknown column refuses the file ([input-files.md](../input-files.md#title-rows)).

**Fix.** The value of ten descriptive labels, such as `Report`, `Source` and `Exported by`, is checked as a caption, unless the mapping has `titles`. An incomplete list is safe here, because a label that it lacks refuses the file.

**Limit.** The other titles above stay refused, with a message that names them: each has a label or a word that could change what the rows mean.

**Test.** `kairn::a_title_that_may_change_the_rows_refuses_the_file`.
