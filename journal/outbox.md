# Windows from the outbox to the network

## The problem

The path from a submission to the socket had three unbounded channels, a pacer with ten constants, and hedging. Both
controllers read a slow reply as a fault. Once the leader holds back a heavy member's groups on purpose, a slow reply is
normal. Only signed groups were stored, so the rest of a long outage's trades were lost in a crash.

The books also waited for the disk after eight pages of statements. With every disk job held,
`funds_every_batch_while_the_disk_stalls_and_then_stores_them_in_one_file` timed out waiting for a batch. It now settles
30 trades, each in its own batch, and the statements take at most four files instead of one for each batch.

## Options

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

## What failed

The first version merged stored chunks into one group, and handed out the answers in order. Recovered chunks have no caller, so
later callers got other rows' answers. The node's own tests passed; the simulation failed in about a quarter of its 200 seeds.
Each caller's part now carries its first row.

## A repeat shares an earlier rejection

A repeat can arrive after the ledger has rejected the first copy for a missing agreement, and before that answer arrives. It then gets that rejection, although the agreement may exist by then.
This is intended. Sending the repeat by itself would let a trade settle after its rejection was reported, which is [K3](bug-K3-rejected-trade-settles.md). The rejected trade never settles, and the next submission is accepted.
