# F352: `Type (Credit/Debit)` and a value date after the word "coupon" are not checked

Status: fixed

A model testing the fixes of F345, F347 and F349 found it. It is minor, and needs no fault. The program from before the fixes of F329 and F341 accepts the same files, and the one from before these three fixes refuses them.

**Symptom.** Each of these files is applied in every run, although I7 promises a refusal:

- `deposit` credits a row with `Debit` under `Type (Credit/Debit)`, or `DR` under `Type (CR/DR)`. `submit` takes the buyer's `Sell` under `Type (Buy/Sell)`, and `Amend` under `Trade Type (New/Amend)`.
- The title `Coupon payments for value date 2140-02-09` or `Zero coupon bonds (value date 2140-02-09)` passes. So does a title with a line break before `Value date`, or a no-break space after it.

**Cause.** `classify_without_suffix` (`kairn/src/input/columns.rs`) does not list `Type` among the kinds that may have choices. `list_title_items` drops a date if any word of the whole text before it names an instrument's date.
`list_labelled_dates` splits words only at U+0020.

**Fix.** A `Type` column may have choices, a label that ends with `value date` always counts, and any whitespace separates words.

**Test.** `kairn::a_column_that_contradicts_its_trade_refuses_the_file`. The finder's cases fail without the fix, and pass with it.
