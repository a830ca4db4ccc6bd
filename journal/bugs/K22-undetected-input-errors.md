# K22: errors in an input file that go unnoticed

Status: open

The model that wrote the checks of input files recorded four cases in `input-files.md`. The first two are fixed.

| case | result |
|---|---|
| A future settlement date under an unknown column name settles now | **Fixed.** An unknown column refuses the file. |
| A file that is cut inside its last amount passes without control totals | **Fixed.** A last row that ends in a digit needs a line end, or a control total that covers its last column. |
| An id that lost its leading zeros is a new id | **No fix.** `123` is a valid id, and ids are compared exactly. Treating it as `00123` would merge different trades. |
| The same id under another date settles again | **No fix.** The date is part of a trade's identity, and venues reuse their ids every day. |

**Cost.** A whole file without a final line end, which RFC 4180 allows, has the same bytes as a cut one, and is refused too.

**Tests.** `control_totals_reveal_a_truncated_file` and `a_deposit_file_that_can_be_read_in_two_ways_credits_nothing`.
