# F10: a file with CR line ends and one LF was read as empty

Status: fixed

A model testing the clients found it. With one LF in a quoted note or at the end, `submit` and `deposit` printed "rows read: 0" and exited with 0.

**Cause.** CR was the line end only if the first 256 KiB had no LF. Otherwise the whole file was a header with many extra columns.

**Fix.** The detection is gone. Each CR that no LF follows is a line end, so a file may mix all three kinds.

**Rejected.** Refusing such a file. It has only one reading, and no id or reference can contain a CR, so accepting it respells nothing.

**Cost.** In a file with CR CR LF, an error's line number counts two lines for each row.

**Tests.** `reads_the_same_rows_from_every_dialect`, and `a_deposit_file_that_can_be_read_in_two_ways_credits_nothing`.
