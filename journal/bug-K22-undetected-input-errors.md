# K22: errors in an input file that go unnoticed

Status: open

The model that wrote the checks of input files recorded four cases in `input-files.md`. The first is fixed.

| case | result |
|---|---|
| A future settlement date under an unknown column name settles now | **Fixed.** A future date in any unknown column refuses the file, unless the name says maturity, coupon, redemption or dividend. The forms are `2140-01-02`, `2.1.2140` and `1/2/2140`. Eight digits are not taken for a date, because ids have that form. |
| A file that is cut inside its last amount passes without control totals | **No fix.** The result has the same bytes as a whole file without a final line break, which RFC 4180 allows and many programs write. Refusing those would refuse ordinary files. |
| An id that lost its leading zeros is a new id | **No fix.** `123` is a valid id, and ids are compared exactly. Treating it as `00123` would merge different trades. |
| The same id under another date settles again | **No fix.** The date is part of a trade's identity, and venues reuse their ids every day. |

**Cost.** A file with another harmless future date needs `--ignore-column`.

**Tests.** `a_column_that_contradicts_its_trade_refuses_the_file`, and `a_file_that_is_cut_inside_its_last_amount_is_refused_without_a_control_total`, which is expected to fail.
