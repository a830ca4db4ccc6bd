# Holders of record, an instrument's life, and distributions

## Problem

An issuer could not list its holders, a matured bond still settled, and a coupon needed an agreement with each holder and its match. None of the three may add work to a plain trade or to a close.

## Holders of record

The register is stored by member, and has only the current balances. The options were compared by reasoning; only the chosen one was built.

| Where a past day's holders come from | Result |
|---|---|
| The statements since that batch, subtracted from the register | Rejected: a day has 8,640 batches, each with a statement for every member, and no statement says which trades were pending. |
| A copy in the ledger's state, for each day | Rejected: 25 million dated trades take 650 MB, seven days of them would stay in memory, and each snapshot would certify them. |
| The day's last snapshot, kept on disk | Rejected: one read would parse gigabytes, and only the leader chooses the batches that have a snapshot. |
| A file for each day, written from a copy-on-write view by a background thread | Chosen. A read is an index and one section. |

The cost is that the files are not replicated state. Every replica writes the same ones, and writes them again when it replays, but one that installs a snapshot or a backup lacks the earlier ones.
A snapshot is not published before them, so a crash loses none. The history still has what is needed to recompute one, but no command does that.

- **The balances are those of the statements.** The register also has the deposits and withdrawals since funding closed, so `Settlement` lists those until the next `Settle`, and the reader subtracts them.
  Without that, two replicas would give different balances for one batch.
- **A day's last batch** is known at its `Settle` only under a calendar. Otherwise the record is due once the next batch has frozen with another date, and this one has settled, in either order.
- **A record within the day** needs a command, so that all replicas choose the same batch. A distribution must not use the current state: its repeat would read other holders, and pay those too.
- **Only matched trades are listed.** An unmatched one binds nobody, and `Admission` holds it, so listing it would need a lock on the thread that acknowledges.
- **A read of the current state** locks `Settlement` for one lookup for each member, one of the 64 shards of the eligible trades, and a reference count for each page of parked ones. It scans those pages after unlocking.
- **Requested records have a budget** of 1 GiB for each date, or an issuer could fill every disk with one small command in each batch. A quota in the ledger was rejected, because it would have had to refuse a block.

### Measurements

`kairn bench --workload market --rate 40000 --batches 8 --replicas 3 --replica-cores 4`, with 320 members and 60,000 instruments, ran without LTO on a tmpfs and 20 cores of a busy host. In alternate batches, `kairn holders` read
the busiest instrument about four times a second: 320 holders, and up to 3,400 pending trades. Each row has the range over batches 2 to 8, in ms.

| Run | Batches | Ack p50 | Ack p99 |
|---|---|---|---|
| 1: the command shares the members' cores | with reads | 27 to 36 | 139 to 170 |
| | without | 27 to 35 | 120 to 141 |
| 2 and 3: the command has other cores | with reads | 19 to 23 | 87 to 108 |
| | with `kairn asset show`, which downloads the same directory | 18 to 23 | 86 to 123 |

The first run has no control for the command itself, whose download of 60,000 ISINs takes most of its 120 ms. With one, no difference shows, but the host's noise would hide a few milliseconds.

With `--workload opening --opening-trades 5000000`, in one run, the day's file took 1.5 s and 75 MB, and was complete before the opening. It was not measured with 25 million.
Without a calendar, that copy follows the `Freeze` of the next day's first batch, and reads all its trades once.

## Blocks and retirements

A suspension withdraws a member's trades from frozen batches. A block must not, because the members have funded them. It therefore only keeps a trade from *joining* a batch, as a closed network does, and has three steps:

1. The command parks the collecting batch's trades.
2. The `Settle` of the last earlier batch parks the backlog, into which that batch may just have rolled trades.
3. For a retirement, the next `Freeze` cancels all of them. `Settle` cannot, because a history chunk must end with the statements.

A retirement hands the unmatched trades over at once. Cancelling each when it arrived would have saved a scan of that table, but the auditor does not know when a trade is handed over.

A retirement leaves the balances, since no issuer may debit an account. A plain trade pays one bounds check in each stage, and a comparison of six bytes of its id.
While an instrument is blocked, a member's node reads its whole backlog for the waiting net of each call, as it does while a member is suspended.

## Distributions

| What marks a distribution | Result |
|---|---|
| A flag of the row, as first designed | Rejected: it would pass through the row's codec, two storage formats, the outbox, the API and both clients. Another member could also take the id first, and so block a holder's coupon. |
| A reserved prefix of the id, followed by the ISIN | Chosen. The id had to name the instrument anyway, and the holder sees it on its statement. |

The ledger waives the agreement only for a payment whose payer is the submitter and that instrument's paying agent. The holder's books check the kind and the side themselves, so a wrong replica cannot use the prefix to debit it.

An id is unique only within its trade date. With today's date, a repeat after midnight would pay again, so the trade date is the record's. The same event with another record is a user's error that the ledger cannot see,
so the command first looks the event up, for every member and date ([F492](bugs/F492-distribution-by-two-records.md)).

The ledger does not check amounts against a record, which it does not keep. A paying agent can therefore send any member a payment that it never funds. That stays within its quota for the pair.

## What the tests found

The ledger and the auditor agreed on the first 90 random histories with blocks, retirements and distributions. Reading found two defects in the member's books: they took a payment without an agreement for unmatched, and would have
stopped at its statement; and the waiting net of a call still counted the trades of a blocked instrument.
