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
violation is not acceptable. That table grew without bound, and was replaced; see below.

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

## Review

A reading against the ledger's code, by someone who wrote neither, found histories that passed wrongly. Each
now has a tampering test.

| history that passed | check now |
|---|---|
| A valid `Revoke`, `Withdraw`, `Hold` or authorisation is rejected | Validation is separate from application, and runs for rejected commands too |
| One held trade excused every roll of its batch | Cover is checked on the trades that are not withheld |
| The two parties are told different shortages | The reasons must mirror each other |
| A BIC, ISIN or key is registered twice, or `AddReplica` replaces a signer's key | Identities must be new |
| Any close time or rules version, if all statements agree | Both are recomputed from the operator's commands |
| More retries than `max_retry_trades` | Counted |
| A command below a `Fence` | The fence raises the floor of the sequences |

The cost of the first: a new rejection rule in the ledger must be mirrored in `validation.rs`, or the audit
reports a violation. The random histories show a mismatch if they draw the command.

Still unchecked: that a backlog above `max_retry_trades` makes progress, since one slice may rightly be empty.

## Bounded memory

Five days of 25 million ids would take 5 to 9 GB. Reusing the replicas' index on disk would share the code that is under
audit. But an auditor needs no answer at once: the history *claims* one for each row. So the replay takes the
claim, and appends it to one of 256 partitions, which spill to a temporary file. When a date expires or the audit
ends, each partition is verified in log order against a table of its own, in several passes if it is too large.
This is as exact as before. It costs 56 bytes of disk a trade, and a wrong claim is reported later. Any other
violation first triggers the verification, so the earliest one is still the one reported.

## Speed, second round

Roofline: `kairn bench` at 40,000 trades/s leaves 332,000 signatures for 2.4 million trades. The audit takes 2.9 to
5.1 us of CPU a trade there, depending on the machine, and signatures are the largest part. At 5.1 us, eight cores
allow 1,570,000 trades/s. With large groups it takes 1.7 us.

Twelve reserved cores of a busy machine. The small history ran alternately, three times. The large one is an
overloaded run with 20 million trades in 28 batches, many of them rolled and retried; each figure is one run.

| version | 2.4 million (s) | 20 million (s) |
|---|--:|--:|
| f735e81 | 2.25, 2.29, 2.49 | 23.5 |
| Deferred claims; `TradeReceived` compared on the pool and not decoded; the next chunk read ahead; the new checks | 1.89, 1.86, 2.08 | 22.0 |
| Also: those checks run beside the replay; rolled trades in a sorted list | 1.76, 1.52, 1.61 | 11.9 |

The changes within a row were measured only together. In the profile, finding each group's rows for each of the 16
old partitions was 14% of the CPU with small groups, and the hash table of rolled trades about a quarter of the
serial thread in the large history.

An idle 32-core machine, f735e81 and e590439 alternately, three runs each, on histories that f735e81 wrote:

| history | cores | before (s) | after (s) | million trades/s |
|---|--:|--:|--:|--:|
| 2.4 million at 40,000/s | 32 | 2.52 to 2.95 | 2.18 to 2.29 | 1.05 to 1.10 |
| the same | 8 | 3.11 to 3.46 | 2.41 to 2.58 | 0.93 to 1.00 |
| 15 million at 500,000/s | 32 | 6.78 to 7.47 | 5.02 to 5.77 | 2.60 to 2.99 |
| the same | 8 | 7.61 to 8.26 | 5.00 to 5.52 | 2.72 to 3.00 |

So the old code already exceeded 1,000,000 trades/s with large groups, and the earlier figures owed much to a busy
machine. From a running cluster on the same twelve cores as the auditor, 9 million trades in large groups took 3.60, 1.88
and 1.91 s (`time_interfaces.py --submit-runs 3`). With small groups it misses the goal: the audit at the end of one `bench`
run of 1.6 million trades took 2.5 s on those cores, provisioning included, or 630,000 trades/s. The download was not
profiled. `--audit auto` now covers 50 million trades.

Tried and dropped: jobs of 1,024 commands instead of 2,048, with the decoded commands freed on the pool. On eight
cores it took 2.20, 2.05 and 2.77 s against 2.42, 2.21 and 2.26 s, which is within the noise. What remains serial there
is the replay itself, and each chunk's decoding does not overlap the previous chunk's replay.

## Rules 4

The checks were written from `docs/commands.md` before the ledger's implementation was read. Reading it showed two
points that the page left open, and the random histories a third. Each time the ledger's behaviour was kept.

| point | the auditor had assumed |
|---|---|
| A stop of funding and an authorisation from before the activation | that a request key makes it manual |
| A match of a cancelled trade that the closed batch ends | that it emits no event |
| An `AuthoriseBatch` with the zero request key (seed 7) | that it is manual |

With those changed, the two agreed on 4,000 random histories of 900 steps; the tests run 120.

**Conflict holds** need a trade's number from its id during the replay, but ids are verified later, from disk.

| option | why not |
|---|---|
| Take the number from the `ConflictHeld` event | A hold that was wrongly omitted has no event, and that is the defect that delivers a holding. |
| A table of every pending trade's id | It costs an insertion and a removal per trade on the serial thread. |
| Scan the pending trades at each conflict | A member that sends many conflicts makes the audit quadratic. |
| **48 bits of a keyed hash in each pending trade's padding, indexed at a batch's first conflict** | Chosen. A batch without conflicts pays one fast hash per trade. |

None of the others was built. **Ids per party** kept the 56-byte claim: the row index shrank to 16 bits, which made
room for the counterparty. **Request keys and deposit references** stay in memory. They are few beside the trades, and
a deferred check would have needed a second kind of claim.

## Keeping up with 2,000,000 trades/s

The history of `kairn bench --replicas 1 --gateways 4 --rate 2000000 --batches 3` has 60 million trades in format 2. `kairn audit --directory` on a quiet 32-core host, three alternating runs:

| version | seconds | CPU seconds |
|---|---|---|
| kept | 22.0, 24.2, 22.2 | 148 to 156 |
| prefetches of agreements and events, and each member's trades hashed in parallel before a `Freeze` | 22.5, 22.9, 23.6 | 167 to 175 |

That is 2.5 to 2.7 million trades/s. **Wrong guess:** from a profile on a busy host, where the serial replay took 450 ns a trade, that it could not keep up. The changes shortened that thread's work, but it
then waited for the hashing, in which every job decodes all rows. They were dropped.

## Market traffic with a backlog

`load verify` took 12 minutes and 29 GB for 46 million `market` trades, of which 10 million waited. Two thirds of that was the audit, at about 100,000 trades a second. Its serial thread kept each unsettled trade in one
hash table, and its id twice in another, with entries of 80 bytes. The trades are now in pages of 64 consecutive numbers, which a batch visits in order, and an id takes one entry of 16 bytes.

`kairn audit --directory` on 6 million trades, of which 2 million waited, once each on an overloaded host:

| version | seconds | CPU seconds | peak memory |
|---|--:|--:|--:|
| hash tables | 64 | 70 | 6.0 GiB |
| pages | 51 | 49 | 2.3 GiB |

A third of the serial thread's time is now the B-trees of the backlog's totals, which could be updated in parallel by member. That was not built. `load verify` also runs the audit beside its reading of the streams.
