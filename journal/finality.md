# Work between the close and the certificate

## Problem

Finality missed its goals at the peak (p99 277 to 305 ms, limit 250) and in a default (1.4 s, limit 1 s). On one core the
settlement thread gets less than half of the time, so each millisecond of its work costs two to three. All of
that work came after the close, while the thread was nearly idle for the nine seconds before it.

A peak batch has about 300,000 positions for 400,000 trades. So "work proportional to positions" is not much
less than "work proportional to trades", which was the first wrong guess: netting was under a third of the time.

## Choice

Everything below is a cache. Events, digests and snapshots keep their bytes, whenever a step runs.

| When | Work | Discarded by |
|---|---|---|
| while the batch collects | select the retried slice; net it and the new trades in steps (`freeze_preparation.rs`) | a change of the backlog, the members or `max_retry_trades` |
| while members answer, if nothing was retried | the transfers and all statements, in steps of about 1 ms (`close_preparation.rs`) | a short member or a hold; one statement by a deposit, a withdrawal, a standing draw or a cancellation |
| while members answer, otherwise | the indexes of exclusion and readmission | a hold or a suspension |
| while replicas attest | the count of legs | |
| after the statements are sent | the changes of the register and the backlog | |

A step of netting copies all slots, so it waits until the new trades have grown by an eighth. That needs no
clock, and leaves about 6% of the trades for `Freeze`. It costs about 45 ms of CPU per peak batch.

## Result

`kairn bench --replica-cores 1 --audit never` on a tmpfs and 12 cores of a machine whose other cores were busy with
builds (load average 30 to 90). The new builds also have the other changes since f735e81.

| `peak`, 4 batches, three alternating pairs | finality p50 (ms) | finality p99 (ms) | ack p99 (ms) |
|---|---|---|---|
| f735e81 | 195, 245, 207 | 347, 367, 294 | 48, 121, 85 |
| new | 121, 161, 169 | 186, 310, 227 | 57, 144, 89 |

Ack p99 was higher in each pair. That is far less than the difference between the pairs, but a cost of the steps is not ruled out.

In two runs of `dealer-default` with 10 batches, the slowest member was final after 2,206 and 2,220 ms in the first
batch of the default, and after 324 to 832 ms in the others. Exclusion took at most 6.8 ms, and ack p99 was 69 and 88 ms.
A default of 60 batches was not run.

## The ledger alone

`ledger_cost`, one thread, milliseconds per batch, on a shared 32-core EPYC. The versions ran side by side. The
figures are from the quietest runs; when other work shared the processor, all were up to twice as large, and
single steps that took page faults far more.

| Workload | Version | `Freeze` | during funding | `CloseFunding` | `Settle` | Sum |
|---|---|--:|--:|--:|--:|--:|
| `peak` | f735e81 | 18 | in `CloseFunding` here | 30 | 7 | 55 |
| | first encoders, `Settle` deferred, no preparation | 16 | | 30 | 0.7 | 47 |
| | and both preparations | 9 | 26 | 1.1 | 0.7 | 37 |
| | and block encoders, contiguous hashing | 7 | 21 | 1.1 | 2.1 | 31 |
| `delivery-fails` | f735e81 | 18 | | 60 | 7 | 85 |
| | final | 9 | 12 | 40 | 0.8 | 62 |
| `dealer-default`, 1.4 million trades | f735e81 | 56 | | 148 | 11 | 215 |
| | final | 12 | 33 | 78 | 1 | 124 |
| 10 million trades, 995 members, 4 threads, one run | f735e81 | 233 | | 198 | 79 | 510 |
| | without contiguous hashing | 60 | 262 | 11 | 33 | 366 |

The last `peak` row's `Settle` includes the count of legs, which a replica does while it waits for attestations.
Except for f735e81, `Settle` is the time until its events are complete.

## Page faults

The seconds that large batches took were not computation. In the last two rows above, the process's first batch
took 1,398 and 895 ms. In `dealer-default`, each batch is larger than the one before, and the settlement thread spent
22% of its samples in the kernel's page zeroing, at about 4 ms per megabyte. In one batch `Freeze` took 300 ms
instead of 30 on all five replicas. The pause after a slow step of netting, eight times its length, can also skip the
remaining steps, so it is now at most 250 ms.

`maintain_headroom` allocates, touches and frees the collecting batch's working memory once a second, and pauses
after each fault. Batches 3 to 5 of `dealer-default` were final after 350, 771 and 409 ms without it, with steps of
up to 387 ms, and after 293, 518 and 442 ms with it, with steps of up to 134 ms (one run each; the allocator also
changed in between). Single replicas still had a step of about 200 ms in that run, of unknown cause.

## Members

- A member's balances are a sorted array, not a `BTreeMap`: verifying a statement copied the map three times.
- The dealer keeps the indexes and the net of its retried trades from the funding call. For the statement it reads
  the rolled or the settled ones, whichever are fewer.
- The first statement replayed and hashed the opening deposits again, which was about a quarter of the members' time
  in the first two batches. The account at the freeze and the digest of its movements are now kept.
- The simulated members' check hashes every trade of a statement. It now runs on one background thread, after the
  member's finality is recorded as before. This changes the harness only.

These were not timed one by one.

## Not built

Each was rejected by an estimate.

| Option | Why not |
|---|---|
| Pair transfers ahead, and again only for instruments that traded since | Popularity is Zipf: the last 100 ms of trades touch a third of the positions, and the last 250 ms two thirds of the trades. |
| Merge the newest trades into prepared indexes of exclusion | Slot numbers and trade order decide ties and visit counts, so the merge must rewrite all 45 MB: about 16 ms less of 124. |
| Keep a defaulter's trades out of the batches | It would remove most of a default's cost, but changes the rules and every digest. |
| A higher priority for the settlement thread | It takes the same time from acknowledgements. |

What remains is flat: no function has more than 5 ms of a peak batch. In a default, three passes over the batch's
45 MB of trades, and the indexes, are bound by memory bandwidth.

## Checks

The resolutions of the netting tests and the events and snapshots of the ledger tests, 79,495 hashes, were equal
for f735e81 and the version with both preparations. The ledger's fuzz test now prepares at random entries beside a twin that never does,
and `preparation.rs` fails when any of five invalidations is removed.

## Removing the block encoders

The hand-written varint encoders of calls and statements were to stay only if they saved over 5% of a whole replica. With postcard in their place, `perf` on the
three replicas of `kairn bench --batches 3` put all serialisation, of every type, at 1.0% of the samples at 40,000 trades/s and 1.4% at 400,000. That bounds
their gain, so they were removed. By the table above, they were worth at most 2 ms of `Freeze` at the peak. A call's positions are still encoded only once.
