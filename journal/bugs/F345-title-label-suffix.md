# F345: a title is refused for the last words of an unrelated or ignored label

Status: fixed

A model testing the fix of [F329](F329-title-with-several-labels.md) found it. It is a regression of that fix: the program from before it accepts both files. It is minor, and needs no fault. Nothing is sent, and the error names an option that works.

**Symptom.** `kairn submit` refuses a valid file in these cases, in every run:

- The title is `Next coupon payment date: 2140-01-02`, or the same with `Dividend payment date` or `Maturity / due date`. A column with such a name may have a future date, and a title "is checked like a column".
- The title is `Next settlement date: 2140-01-02`, and the command has `--ignore-column "Next settlement date"`. I7 exempts what that option names, so a script that worked now fails. It must also pass `--ignore-column "settlement date"`, which turns off the check of a real column with that name.

**Cause.** `list_labelled_dates` (`kairn/src/input/title_labels.rs`) classifies only the one or two words before a date. `list_title_items` (`columns.rs`) adds that item even if `list_labelled_values` has found the whole label of the same date, and `is_checked` sees only the short name.

**Fix.** `list_labelled_dates` returns the whole text since the previous separator as the label. `--ignore-column` names that label, and one that classifies as a date of the instrument is exempt.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's two titles were refused without the fix, and are accepted with it.
