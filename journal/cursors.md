# Event cursors across a restore

## Problem

A cursor was a log index, and a restored network uses the lost indexes again. On release 0.4.0, a cursor from after the backup got HTTP 200 and missed the new history's
settlements below it. `test_cursor_of_an_abandoned_history_gets_an_error` has the steps.

## Options

| option | result |
|---|---|
| A separate `epoch` parameter | A program that does not send it stays exposed. |
| Text, such as `7-5120` | Existing programs parse and compare cursors as integers. |
| A hash of the epoch in the high bits of 64 | It fits a `BIGINT`, but two restores can collide, and cursors no longer ascend. |
| The epoch in the high 64 bits of 128 | Chosen. It is exact and ascending, and equals the log index until the first restore, so stored cursors stay valid. |

The cost is that a program which stores cursors in 64 bits fails, visibly, after a restore.

The node reads the list of epochs after it has read the page. A check before a long poll would miss a restore during it. This adds one linearizable query to each page.

## The fork point after a lost majority

The [promise check](promise-check.md) found a back office that kept abandoned events. The surviving log ended with a deposed leader's entries, and the epoch began after them,
so their indexes passed for shared history. The epoch now begins after the last entry known to be committed: the leader's snapshot, or the end of its restored backup.

That is safe but early. Back offices read surviving events again, and member nodes rebuild more often. The check's rule that no page from before the last backup is abandoned
now fails after a lost majority. Storing the commit index would move the point closer to the loss; it was not built.
