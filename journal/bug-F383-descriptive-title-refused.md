# F383: a title with a descriptive label refuses the file

Status: open

A model comparing the closed schema with 0.6.0 found it. Nothing is sent, and the error names the title and an option that works.

**Symptom.** `Report: Daily trades`, `Source: X`, `Exported by: Ops`, `Currency: €` and the two cells `Trades,Rates desk` refuse a file that 0.6.0 accepts. So do `Trades excluding cancelled`,
and a harmless future date, as in `Next coupon payment date: DATE` or a hold's `Hold until DATE`. That undoes the fixes of F345 and F349 for titles.

**Cause.** A label counts as a column, and an unknown column refuses the file ([input-files.md](input-files.md#title-rows)).

**Proposed fix.** Treat the value of a few descriptive labels, such as `Report`, `Source` and `Exported by`, as a caption. A label that the list lacks would still be refused.

**Why it is open.** It adds a list of words where the design removes them, and the changelog has the upgrade step.

**Test.** `tests/known_issues/test_labelled_title.py`.
