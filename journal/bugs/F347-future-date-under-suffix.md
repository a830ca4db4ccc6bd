# F347: a future date under `Date (Value)` is no longer refused

Status: fixed

A model testing the fix of [F341](F341-column-name-with-suffix.md) found it. It is a regression of that fix: the program from before it refuses each of these files. It needs no fault.

**Symptom.** Each of these files is applied at once, with exit code 0, although I7 promises a refusal for a future date. A deposit cannot be reversed.

| command | where the future date is |
|---|---|
| `deposit` | the column `Date (Value)`, `Date (YYYY-MM-DD)` or `Payment (Due)` |
| `agreements` | the column `Date (Effective)` or `Date (from)` |
| `submit`, `deposit`, `release`, `cancel` | a title such as `Date (settlement): 2140-02-09` |

It showed in every run. Without the parentheses, the file is refused.

**Cause.** `classify_without_suffix` (`kairn/src/input/columns.rs`) gives the column its stem's kind *instead of* `Other`, and only `Other` refuses a future date. `TradeDate` checks nothing in a file without a trade date, and
`PaymentType`, `Instrument`, `Reference`, `Issuer` and `Counterparty` ignore a date. `classify_title` makes every `Date (...)` an `UnrelatedDate`, whatever the suffix says.

**Fix.** Only a flag, a direction, a status, a mode, a settlement date or a price is classified without its suffix. Every other column stays `Other`, and so does a title such as `Date (settlement)`.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's cases fail without the fix, and pass with it.
