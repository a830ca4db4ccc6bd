# F11: a quoted id after a space kept its quotes, and applied twice

Status: fixed

A model testing the clients found it. In a file with `, ` between fields, `"T1"` became an id with quotes. The counterparty's `T1` was then a second trade.
A deposit with the reference `"PAY 17"` was credited twice.

**Cause.** A quote opens a field only as its first byte. `Row::get_bytes` trimmed the space afterwards.

**Fix.** A space before an opening quote refuses the file. The message says to look up an id that was already sent with its quotes.

**Rejected.** Removing the quotes. A repeat of a file that 0.5.0 accepted would then apply every row again, under its new spelling.

**Tests.** `error_names_the_line_and_the_cause`, and `a_deposit_file_that_can_be_read_in_two_ways_credits_nothing`.
