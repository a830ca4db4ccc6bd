# What a file may say, and what a deposit without a reference does

## Extra columns

Version 0.4.0 ignored every column that it did not read. A trade file with `currency` `USD` settled in
EUR, and a file that was cut inside its last amount settled 125 instead of 125000. Each run exited with 0.

| option | result |
|---|---|
| Warn | The trade has settled before anybody reads the warning. Not built. |
| Refuse known names, whatever their value | Refuses a correct file with `currency` `EUR`. Not built. |
| Guess each column's meaning from English words, and compare it with the row | Versions 0.5.0 and 0.6.0. It took 934 lines and about 30 fixes, several of which caused the next bug. `Cancel Buy` ([F363](bugs/F363-cancellation-row-settles.md)) and `Y` under `Cancelled (Y/-)` ([F357](bugs/F357-date-format-with-time.md)) still applied. |
| **Refuse every unknown column** | Chosen for 0.7.0. |

The last option was first rejected, for fear that users would ignore every column, including the one that matters. That was the wrong guess: the
alternative ignored it for them. A mapping also gives them a better answer than ignoring: `Action` must be `Buy` or `Sell`.

- A rule for an absent column has no effect, so that one mapping serves several exports. A misspelled rule is still noticed, because the real column stays unknown.
- Ignoring `reference` or `trade_date` is refused. In 0.6.0 it had no effect, so honouring it would have applied a repeated file twice.
- Names were compared by their ASCII characters only, so ignoring one Cyrillic column would have ignored all. They now keep every letter.
- Deleting the fallback from UTF-8 to Windows-1252 was a wrong guess: titles and ignored names need it too ([F381](bugs/F381-windows-1252-titles.md)).
- A price is no longer compared with the amount. It had caught an amount in major units that has no decimal point; only a control total does so now.

The module went from 1,383 to about 1,210 lines. A review had estimated a saving of 1,150, with the header in line 1 and a mandatory control total. Keeping title rows and their totals takes about 490 lines,
and the mapping, the schemas and the header's check 470.

Scenario files are exempt. Their format lets other programs add any column and repeat ids.

## Title rows

No rule without words tells `Trades` from `Reversals`.

| option | result |
|---|---|
| Refuse every undeclared title | Complete, but refuses most spreadsheets. A mapping's `titles` turns it on. |
| Skip every title | `Status: void` and `Trade date:` of another day would apply, which 0.6.0 refused. |
| Skip lines that start with `#` | Accepts `# Source: X`, but also `# Status: void`. Not built. |
| **A label is a column, and a caption is skipped** | Chosen. An unknown label is refused whatever its language. `Source: X`, which 0.6.0 accepted, needs a declaration. |

Every title is also compared with Kairn's own values: dates, currency codes and the names of its three instructions. A file cannot be older than its trades, so an earlier date than `--trade-date`
is refused. That catches yesterday's file under today's date, which would settle twice. The captions that 0.6.0 refused, such as `Void`, stay refused ([F380](bugs/F380-void-caption-settles.md)).

## Truncation and numbers

A file without a final line end has the same bytes as one that was cut. It is refused only where a cut gives another valid value: its last byte is a digit, and the column is neither a date
nor an ISIN. A row count does not confirm an amount, because it is the same for 125 and 125000. An id counts too, since `T12` cut to `T1` cancels another trade. No total covers an id,
so any total is accepted there: it leaves only a cut inside the very last field.

`10.0` is a quantity, because data frames write integers so. `10.000` is ten thousand in German, and the amount `1250.00` is probably in major units, so both stay refused.

## Speed

`kairn submit` of 1,000,000 rows on 6 cores, five alternating runs, in seconds. A wrong `--expected-count` ends the first two cases after the checks. Both programs use the same node.

| case | 0.6.0: median (range) | closed schema |
|---|---|---|
| read and check | 0.216 (0.201 to 0.226) | 0.208 (0.184 to 0.210) |
| with two extra columns, one required and one ignored | 0.253 (0.217 to 0.293) | 0.245 (0.217 to 0.250) |
| the whole command, every row a duplicate | 7.8 (5.8 to 10.8) | 7.7 (5.8 to 10.5) |

The differences are within the noise, although each BIC and ISIN is now validated.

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
