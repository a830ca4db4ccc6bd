# F349: a valid file with `Hold (reason)` or `Date (Settlement)` is refused

Status: fixed

A model testing the fixes of [F341](F341-column-name-with-suffix.md) and [F342](F342-title-label-after-space.md) found it. It is a regression of both: the program from before them accepts each of these files.
It is minor, because nothing is sent and the message names `--ignore-column`. But a refused hold lets its trade settle in the meantime.

**Symptom.** These files contradict nothing, and are refused in every run:

| command | column or title |
|---|---|
| `hold` | `Hold (reason)`, `Hold (until)` or `Approved (by)` |
| `cancel` | `Cancel (reason)` or `Cancellation (reason)` |
| `submit` | `Date (Settlement)` or `Date (Booking)` with today's date, for a trade of yesterday; `Payment (EUR)` with the amount; `Side (Counterparty)` with the other party's side |
| `hold`, `cancel` | `Report: Trades to hold: 2`, `Report: Trades to cancel: 2`, or `Report: Trades to hold: 2027-01-10` |
| `submit` | `Trades by value date - 1 trade`, `Trades by settlement date (1 of 2)`, or `Desk: Rates Counterparty side: sell` |

`docs/cli.md` says that a column which only describes the trade passes, and that a hold may have a future date. `Hold reason`, `Hold until` and `Approved by` do pass.

**Cause.** `classify_without_suffix` (`kairn/src/input/columns.rs`) removes any suffix, also a word that changes the meaning, so `Hold (reason)` is a `BlockingFlag`.
`list_title_items` takes the last word of a longer label as a flag, whatever its value. `list_labelled_dates` takes any word that starts with a digit as a date.

**Fix.** A suffix is removed only if it lists choices, is a date format, or is a price's currency. An inner flag needs a value that starts with a letter, and a date six characters.
`Desk: Rates Counterparty side: sell` is still refused, as ambiguous: nothing shows where its second label starts.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's cases fail without the fix, and pass with it.
