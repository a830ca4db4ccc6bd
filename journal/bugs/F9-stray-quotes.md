# F9: two stray quotes merged the rows between them

Status: fixed

Two models found it, one testing the clients and one the libraries. With the notes `"Alpha fun` and, later, `"Beta" fund`, `submit` sent 3 of 6 trades
and exited with 0. With the note in a middle column, one member was credited with another row's amount.

**Cause.** The `csv` crate finds some parse for any text. The reader noticed only a quote that was still open at the end of the file.

**Fix.** `kairn-table/src/quotes.rs` checks the raw text of each record, also of the header and of a title with several lines. It refuses text after a closing
quote, and a quote inside an unquoted field of a column that is read. Two ditto marks are valid CSV with the same effect, so it also refuses a quoted
field whose lines would be whole rows without the quotes.

**Rejected.** Checking in the block splitter, which does not know the columns, and would have to refuse a note that says `12"`. Refusing every line break
in a field, which spreadsheets write for ordinary notes.

**Cost.** A second pass over each record, only in blocks that contain a quote. A note whose last line has as many separators as precede its column is refused, unless
they are [punctuation](F102-valid-hold-file-refused.md).
The test of block boundaries had expected `"d"e"f` to pass; it now uses valid quoting.

**Tests.** `file_with_one_damaged_character_is_refused_or_gives_its_rows` deletes, inserts and replaces a separator, quote or line end at every offset of 50 seeded
files; `error_names_the_line_and_the_cause`.
