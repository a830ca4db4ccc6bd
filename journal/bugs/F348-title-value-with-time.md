# F348: a title's value that contains a time is taken for a label

Status: fixed

A model testing the fix of [F342](F342-title-label-after-space.md) found it. It is minor, and needs no fault. By the code it is a regression of that fix, because the fix of F329 took such an item as the value. The program from before both accepts the files.

**Symptom.** `kairn submit` accepts a file under each of these titles, and the trade settles in the next batch (I7):

- `Desk:,Rates,Settlement date:,Feb 9 2140 12:00AM`, which is SQL Server's default format
- `Desk:,Rates,Value date:,Tue Feb 09 00:00:00 UTC 2140`, which is Java's
- `Desk:,Rates,Status:,Cancelled at 12:30`

It showed in every run. Without the time, the file is refused.

**Cause.** `has_label` (`kairn/src/input/title_labels.rs`) is true for any item that starts with a letter and contains `:`. The label before it then has no value, and the item is checked as the unknown label `Feb 9 2140 12`.

**Fix.** `has_label` is false if a digit precedes the item's first separator.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's cases fail without the fix, and pass with it.
