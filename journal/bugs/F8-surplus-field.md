# F8: an amount with a thousands separator settled as its first digits

Status: fixed

A model testing the clients found it. In `T1,...,125,000,`, under a header that ends in `amount,comment`, the amount was 125. A deposit of `750,000` credited 750.

**Cause.** `RowBlock::advance_row` allowed surplus fields if they were empty. A shifted row whose last column is empty looks the same.

**Fix.** Every row must have exactly as many fields as the header, counting the header's empty ones.

**Rejected.** Allowing a trailing separator if every row has one: a file with one row, or with a large amount in every row, is the failing case.

**Cost.** A file that ends its rows with a separator, but not its header, or the reverse, is refused. One test had accepted the second form, against the manual.

**Tests.** `error_names_the_line_and_the_cause` and `file_with_one_damaged_character_is_refused_or_gives_its_rows` in `kairn-table`;
`a_deposit_file_that_can_be_read_in_two_ways_credits_nothing`.
