# F342: a title's further label is not checked after a space, a slash or an empty value

Status: fixed

A model testing the fix of [F329](F329-title-with-several-labels.md) found it. That fix is incomplete. It is no regression: the program from before it accepts the same files. It is minor, and needs no fault.

**Symptom.** `kairn submit` accepts a file under each of these titles, and the trade settles in the next batch:

- `Desk: Rates  Status: cancelled`, and the same with ` / ` or ` - ` between the two
- `Desk=Rates Side=sell`, where the member is the buyer
- `Desk:,,Status: cancelled` and `Trades:,Status: cancelled`
- `Desk: Rates Value date: 09-Feb-2140`, and the same with `21400209` or `T+2`
- `Desk,Rates,Settlement date,09-Feb-2140`

I7 promises a refusal, and `docs/cli.md` says that "each further label in it that ends with `:` or `=`" is checked, and "a settlement date after any label for one". Each title showed it in every run. With a semicolon before the label and a colon after it, the file is refused.

**Cause.** `list_labelled_values` (`kairn/src/input/title_labels.rs`) splits only at `,`, `;`, `|` and a tab, and then at an item's first `:` or `=`. A later label is part of the first value.
After an empty value, it takes the next item as the value unless that *ends* with a separator, so it consumes `Status: cancelled`. `list_labelled_dates` needs a date that `parse_earliest_date` knows, which excludes a month's name, eight digits and `T+2`.

**Fix.** An empty value no longer takes the next label as its value. Within a value, the word before a further separator counts as a label if it names a status, a side or a blocking flag. A label for a settlement date takes any word that starts with a digit or `T+`.
Other kinds do not count within a value, because the last word of `Account ID` would refuse a valid deposit. `docs/cli.md` states these forms.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's three titles settled without the fix, and are refused with it.
