# F341: a unit or a format after a column's name turns off its check

Status: fixed

A model testing the input files found it. It needs no fault, and the headers are ordinary ones of a spreadsheet.

**Symptom.** Each of these files is applied, with exit code 0, although I7 promises that it is refused:

| command | extra column | result |
|---|---|---|
| `submit` | `Cancelled (Y/N)` or `On Hold (Y/N)` is `Y` | The trade settles. |
| `submit` | `Price (EUR)` is `12.50`, for 100 units and the amount 1250 | It settles for a hundredth of its price. |
| `submit` | `Settlement Date (YYYYMMDD)` or `Value Date (DD-MMM-YYYY)` is 30 days ahead | It settles today. |
| `deposit` | `Reversal (Y/N)` is `Y`, or `Debit/Credit (D/C)` is `D` | The member is credited, which cannot be reversed. |
| `agreements` | `Active (Y/N)` is `N`, or `Trusted (Y/N)` is `N` | The agreement is set, and stays trusted. |

The files of `submit` showed it in 2 of 2 runs, and are refused without the suffix. The others were tried once. Files of holds, releases and cancellations recognise `Cancel (Y/N)` and `Hold (Y/N)`, because they compare words.

**Cause.** `classify_name` (`kairn/src/input/columns.rs`) compares the whole normalised name, here `cancelledyn`, so the column is `Other`. `Y` is no keyword there, and `parse_earliest_date` knows neither eight digits nor a month's name.

**Fix.** A name that is otherwise unknown is classified again without a final `(...)` or `[...]`. An amount or a quantity stays unchecked, because the suffix may change its unit ([F244](F244-total-under-other-column.md)), and so does a price whose suffix is no currency.
That removed too many suffixes, which caused F347 and F349. Their fixes narrow it to choices, date formats and currencies.

**Cost.** Such a column is now refused where it would be without its suffix, as for a past settlement date that is not in ISO form.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's five files settled without the fix, and are refused with it.
