# Certifying a statement's trades

## Problem

A statement listed transfers but no settled trade, and no certificate covered a trade's id or terms: a replica could send
a member a wrong id unnoticed. The statement was built in memory, so a dealer's day of 7.5 million trades was refused.

## What the replicas hash

Only the last option was built; the others were rejected by reasoning.

| option | why not |
|---|---|
| Add up the index's 64-bit hashes of terms | A sum of hashes has collisions by generalised birthday search, and 64 bits are too few. |
| Hash the trades when they settle | `Settlement` would have to keep every pending trade's id, and the work would fall between the close and finality. |
| A Merkle leaf per trade | One hash call per trade and party, which cannot use SIMD lanes. |
| Reuse the digest of the signed group | A counterparty may not see the rest of the group. |
| **One running hash per member of the trades that a batch acknowledges** | Chosen. |

The statement already says which trade numbers settled, so a digest that binds numbers to ids and terms is enough. Each member's
records are buffered and hashed 16 KiB at a time with BLAKE3, and each block starts with the digest of the one before.
BLAKE3's own incremental state cannot be stored in a snapshot.

The price: to prove one trade that rolled over midnight, the proof repeats all the member's trades of the batch that acknowledged it.

Certifying all balances in each batch was left out. It would hash up to 60,000 assets for each of 320 members.

## Where the trades come from

The node stores them with each statement. Reading them from the replicas instead would cost no disk, but a statement would then need the
network, compete with settlement for the replicas' reads, and end with their history. A node without an API cannot serve a statement, and
stores no trades. That includes the benchmarks' simulated members, so their figures omit this write.

## Streaming

The proof holds everything from which the statement follows. The node replays it to write each section. The verifier hashes each stated
section as it reads it, replays the proof with the same code, and compares the digests. So one pass suffices, also after a tool has sorted the keys.
Each trade is in the file twice, as a line and in the proof.

## A date with several series of batches

When a majority's clocks leave a date and return to it, batches of other dates lie between its own. The node refused such a date, and listed the series to request. The
[promise check](promise-check.md) counted that as a failure: a daily job gets no statement on the day on which it most needs one.

| option | why not |
|---|---|
| Include the batches in between | They would be in two statements, and the wrong date's real statement would later span weeks. |
| Move misdated batches to the date to which the clock returned | A clock that was behind looks like one that is corrected, so a year of statements could fold into one. |
| One document per series, in a list | A program that reads the usual fields would miss a series without an error. |
| **One document, with the net change of each gap as a movement** | Chosen, and the only one built. Each batch is in one statement, and opening plus movements is still closing. |

The first proof of a gap held only its last batch. A test that removes each item of the proof in turn showed that the gap could then swallow the date's own batches before it. It now holds both ends.
