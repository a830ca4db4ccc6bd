# What a file may say, and what a deposit without a reference does

## Extra columns

Version 0.4.0 ignored every column that it did not read. A trade file with `currency` `USD` settled in
EUR, five fills whose ids a spreadsheet had turned into `2.02701E+13` settled as one, and a file that
was cut inside its last amount settled 125 instead of 125000. Each run exited with 0.

| option | result |
|---|---|
| Refuse every unknown column | The only complete defence. But extra columns are documented as accepted, and an export has many harmless ones. Users would ignore them all, including the one that matters. Not built. |
| Warn | The trade has settled before anybody reads the warning. Not built. |
| Refuse known names, whatever their value | Refuses a correct file with `currency` `EUR`. Not built. |
| **Compare known columns with what the row would do** | Chosen. A correct file passes unchanged. |

A list of names is never complete, so there are two more rules. A known column must have a known good
value: an unfamiliar `status` is refused. An unknown column must not have a known bad value, which
catches `Währung` `CHF`. A future date is such a value, unless the name says that it is a maturity
([K22](bug-K22-undetected-input-errors.md)).

A price has no stated unit. Accepting it in major units, minor units or percent would pass 100 at `12.50`
for the amount `1250`, which is the likeliest mistake: an amount in euros that settles as cents. So a
price with decimals is in major units only, and a bond's percentage needs `--ignore-column`.

Requiring a final line break would detect most truncations, but many programs write none. Control
totals detect them where they are given, and the totals are always printed.

Scenario files are exempt. Their format lets other programs add any column and repeat ids.

## Deposits without a reference

A repeat after a crash and a new deposit of the same amount are the same command line, and an issuer
cannot reverse a credit.

| option | result |
|---|---|
| A random reference | Credits twice, as before. |
| Require a reference | Safe, but breaks every existing script. |
| Derive it from the terms and the date | A repeat after midnight credits twice. |
| Derive it from a hash of the file | A file that is completed, corrected or sorted credits all its rows again. |
| **Derive it from each row's terms, and its number among equal rows** | Chosen. Only a script that deposits the same amount to the same account twice must change, and it gets exit code 1 instead of a silent skip. |

## Deposits before rules 4

The ledger of rules 1 to 3 has no references, but stores the results of each signer's last 256 sequences.

| option | result |
|---|---|
| Refuse deposits, or require `--sequence` | Stops issuers' scripts until the last member has upgraded. |
| Send the command again under the issuer's highest sequence | Needs no state, but sees only the last command, and not one still in flight. |
| A local list of applied references | Wrong after a crash between the ledger's write and its own, and after a restore. |
| **A local journal of commands, written before they are sent** | Chosen. It stores no outcome: a repeat sends the same bytes, and the ledger answers. It does not cover a second machine. |
