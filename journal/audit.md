# The auditor

## Problem

Replicas compare digests, which catches one that is wrong, but not a defect that all of them share.
The audit must catch that too, so it cannot call the ledger or the netting. It is also the checker of
`kairn bench` and of the simulation, so it has to be quick and must run without threads.

## Choices

**Verify the selection of trades, and recompute everything else.** A second implementation of
exclusion and readmission would have to repeat every tie-break, and would be a copy. The auditor takes
the rolled set from the certified statements and checks that it was allowed. One liveness rule keeps
"roll everything" from passing: nothing may roll when every frozen debit is covered.

**Explain every event.** Commands and control events are inputs. Replaying one consumes the events
that it should cause, compared byte for byte, and nothing may remain. That replaces a separate check
per kind of event. A test removes each event of a chunk in turn. It detects all but two: a `Revoke`
and a `Withdraw` after the last `CloseFunding`, which only the next certificate covers.

**Read the statements ahead.** They are published at `Settle`, but describe `CloseFunding`. Both are
always in one chunk, so the check runs at `CloseFunding` and needs no copy of the accounts.

**Verify signatures after the replay.** The right key depends on earlier rotations, so the replay
queues each signature with its key, and the queue is then verified in parallel batches.

**Keep trade ids exactly.** An entry has 33 bytes with its control byte, in tables that are 44 to 87%
full. A 64-bit key would be smaller, but a billion ids collide with a probability of 2.7%, and a false
violation is not acceptable. Sorted runs on disk would bound memory; they are not built.

## Evidence

The auditor was written from a prose description of the rules, before the ledger's code existed. The
two agreed on the first run of 100 random histories of 600 steps, which mix trades, caps, holds,
cancellations, suspensions, key changes, late admissions and sliced retries in any pipeline order.
The tampering tests sign their edits with every replica's key, so a certificate cannot hide a check.

## Speed

`cargo run --release -p kairn-audit --example measure_audit -- peak RATE THREADS`, with one signed group
per member every 20 ms. The machine has 32 cores and was shared with builds and clusters, so the
figures are low and noisy. Each range is over four batches of one run.

| trades/s in the workload | threads | load average | audited trades/s |
|--:|--:|--:|--:|
| 40,000 | 8 | 12 | 386,000 to 519,000 |
| 40,000 | 8 | 44 | 242,000 to 317,000 |
| 40,000 | 1 | 81 | 129,000 to 174,000 |
| 200,000 | 8 | 40 | 693,000 to 858,000 |
| 200,000 | 8 | 33 | 448,000 to 888,000 |
| 200,000 | 8 | 44 | 400,000 to 542,000 |
| 200,000 | 1 | 48 | 251,000 to 350,000 |

The goal of 1,000,000 was not reached. At 40,000 trades/s a group has three trades, so a batch has
131,000 signatures. At higher rates the sequential replay dominates: its largest cost is
`replay_trades`, which holds the trade-id table.

That table is now split into 16 partitions, which look a whole chunk up in parallel before the replay.
They store an id if the history *claims* that it was accepted; the replay still recomputes every claim
in order. Chunks are decompressed in parallel too. `kairn audit --directory` on 4 million trades in ten
batches, provisioning included, alternately under a load average of about 60: 8.93, 9.41 and 6.92 s
before, and 6.03, 7.30 and 6.65 s after, which is 550,000 to 660,000 trades/s. In `bench-history`, with
large groups, it kept up with 1.5 to 1.9 million trades/s for three days while the machine was quieter.

A wrong guess: a binary search for each transfer in its counterparty's statement looked cheap. It was
35% of the samples on the worker threads. Scattering the opposite transfers and sorting them replaced
it. One pair of runs gave 633,000 to 911,000 before and 693,000 to 858,000 after: within the noise.
