# The member's outbox

## The problem

Before rules 6 the ledger applied a member's commands in any order. The node compensated with fences, a request order and a table of released
conflicts, and reviews kept finding orders that these missed (F227, F251, F288, F298, F325, F337, F351, F358). It also had a fixed window of
unbooked rows, so slow books or a long close stopped the signing.

[Rules 6](rules-6.md) gives each member two ordered streams, a final result for each row, and a version on each instruction. The crate
`kairn-outbox` is the member's side of it: a state machine without I/O. The node's task feeds it requests, answers, notices and the time, and
takes from it commands to sign and records to store.

## Options

The rejected options were rejected by reasoning and were not built, so only the chosen ones have numbers.

| question | chosen | rejected |
|---|---|---|
| What is stored? | Rows that still wait at the next flush. A restarted node claims a new epoch and signs them again. | Signed groups: a new epoch voids them anyway, and a deferred row leaves its group. |
| How are queued rows held? | Unpacked, in a slab: 212 bytes a row in an outage, against about 90 before. | Packed chunks: one deferred row keeps its whole chunk in memory, and a hold on a queued row needs it unpacked. |
| How is the log kept short? | The waiting rows are written again in steps, and the older records are then purged. | One rewrite, which stops the signing for as long as millions of rows take. |
| When is a deferred row sent again? | Each counterparty has a lane. It waits for the answers to all earlier groups, probes with one row, and sends eight times as many after each success. The delay is three times the wait so far, from 25 ms to 60 s; a close, a settlement or new parameters end it. | Sending the lane again whole, which pays for every row at every attempt. One queue for all counterparties, in which one quota delays the others. |
| Where does a match find its trade's number? | In the outbox's own table of the counterparties' notices. | In the books, whose lock a close holds. |
| What bounds the rows in flight? | A window of unanswered rows, from 512 to 262,144, that follows the answers. The [pacer](acknowledgements.md) is unchanged. | The window of unbooked rows. |
| What happens at a key rotation? | Nothing is signed behind the rotation. The process then restarts the node with the new key and a new epoch, and the queued rows are signed again. | Signing the same digests again in place, which needs a second path beside the restart. |

## Figures

`cargo run --release -p kairn-outbox --example outbox_cost` times the state machine alone on one idle core. This is one run, without link-time optimisation.

| rows | CPU for each row | size of each row |
|---|--:|--:|
| New trades | 435 ns | 14 bytes sent |
| Matches by number, with their notices | 648 ns | 10 bytes sent |
| Queued in an outage | 902 ns | 15 bytes stored, 212 in memory |

In virtual time the outbox carries 400,000 rows/s over a round trip of 100 ms with a stall of 300 ms. That shows that no window limits it; it is no measurement of a cluster.

The fault test runs outboxes against the real ledger with delayed, duplicated, reordered and lost requests and answers, and with crashes. It has
24 seeds. One run of 1,500 seeds passed, with 846,823 deferrals, 192,665 rejections and 121,608 matches by number.

## Decisions that users can see

- A node that starts during an outage reads the members' and securities' names from its own file, so it queues trades (F309).
- A row that waited and then conflicts with a recorded trade disputes that trade, because its caller has gone. A row whose date has expired is answered from the books.
- A row's version is taken when it is queued. A hold queued at a node that is cut off therefore counts as older than a release made elsewhere
  after that node's last contact. This closes F251, and costs part of F181: after a direct failback such a hold must be submitted again.
- The leader's allowance still delays a member's matches behind its own flood (13 s in the test of F337). They now settle in the batch that is collecting.
- Rejected ids and recent releases are remembered in memory only.

## What failed

- The books' checkpoint was first compared with the outbox by their counts of records. An outbox that stores only waiting rows can have fewer, so the log now holds a cursor.
- Matches first had strict priority. In a cluster run at twice the capacity, the dealer's new trades of the first batch waited 53 s while later rows passed.
  In a test, 8,192 new trades went after all of 32,768 later matches. Now matches lead by at most one full group, and then share the stream equally. That limited a dealer to two shares, so [new trades now get a 16th](overload.md#the-leaders-queue).
- A standby forgot a conflicting row whose date had expired, and never sent its dispute. It now adopts those rows.
- Rows rejected for an invalid quantity were disputed at first, as if they were conflicts.
- A node reported rules 6 before the activation, which the ledger does not count. It now reports after the activation, and after its queued rows.

## A repeat shares an earlier rejection

A repeat can arrive after the ledger has rejected the first copy for a missing agreement, and before that answer arrives. It then gets that rejection, although the agreement may exist by then.
This is intended. Sending the repeat by itself would let a trade settle after its rejection was reported, which is [K3](bugs/K3-rejected-trade-settles.md). The rejected trade never settles, and the next submission is accepted.

## Before rules 6: windows from the outbox to the network

### The problem

The path from a submission to the socket had three unbounded channels, a pacer with ten constants, and hedging. Both
controllers read a slow reply as a fault. Once the leader holds back a heavy member's groups on purpose, a slow reply is
normal. Only signed groups were stored, so the rest of a long outage's trades were lost in a crash.

The books also waited for the disk after eight pages of statements. With every disk job held,
`funds_every_batch_while_the_disk_stalls_and_then_stores_them_in_one_file` timed out waiting for a batch. It now settles
30 trades, each in its own batch, and the statements take at most four files instead of one for each batch.

### Options

Those not chosen were rejected by reasoning, and not built. The gain of each choice in latency was not measured by itself.

| question | chosen | rejected |
|---|---|---|
| When is a group signed? | After 15 ms, with at most three unanswered groups that are not full. Slow answers then make larger groups without any estimate of the round trip. | A fixed interval alone: an outage fills the 128 sequences with tiny groups within 2 s. |
| Where does the excess wait? | Packed in memory and in the log, up to 5,000,000 trades. A trade that is signed before the next flush is written once. | Only on disk: a recovered outbox must be compared with the stream, which needs a key for each trade in memory anyway. |
| What if statements outrun the disk? | Drop them at 32 MiB, and read them again with a second copy of the books. | Waiting, which is the fault. |
| How is a slow server found? | A replica is asked for the batch 200 ms after its close, if the call has not come. | Hedging alone: it never moved the event stream in time. |
| How does a bulk client overlap requests? | The response's header marks the trades' place in the outbox. | Concurrent requests without it, which lose the order between rows with one id. |

Hedging was dropped at first, without a comparison, on the guess that it would repeat commands while the leader throttles them.
That was a regression, and it is back with the same adaptive delay ([hedging.md](hedging.md)). The client's tests, in virtual time:

| | without hedging | with it |
|---|--:|--:|
| Answer to a command whose replica goes silent | 400 to 510 ms | 50 to 60 ms |
| Copies among 500 commands while every replica answers 150 ms late | 0 | at most 25, and the client stays |

Only the oldest command is copied, one at a time, and now never one above 32 KiB, so a client with larger groups relies on the
silence timeout. The cost under a real overload was not measured.

### What failed

The first version merged stored chunks into one group, and handed out the answers in order. Recovered chunks have no caller, so
later callers got other rows' answers. The node's own tests passed; the simulation failed in about a quarter of its 200 seeds.
Each caller's part now carries its first row.
