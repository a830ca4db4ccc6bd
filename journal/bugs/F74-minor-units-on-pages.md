# F74: the pages showed HUF amounts 100 times too large

Status: fixed

A model testing the pages found it: 125000 was "HUF 125,000", and not "HUF 1,250.00".

**Cause.** `formatCash` took the number of decimals from the browser, which follows local custom. The command line follows ISO 4217.

**Fix.** One table, in `kairn-protocol/src/currency.rs`, serves the check of prices and, as `currencies.js`, both pages. It gained UYI, CLF and UYW.

**Test.** `test_cash_has_the_minor_units_of_iso_4217`.
