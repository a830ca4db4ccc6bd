# The member node

All timings are from one shared 32-core machine at a load average of 37 to 47, so they are upper
bounds. Options marked "not built" were rejected by reasoning, and have no measurement.

## Books that can be rewound

**Problem.** A member reads its stream from one replica, which may be wrong. A statement confirms
batch N only after the trades of N+1 and N+2 have been folded in. The dealer has up to 6 million
trades in each of those batches.

| option | verdict |
|---|---|
| Snapshot the whole books at each `Settled` | Not built. It would hold unverified trades, so it is no safe point to return to, and it would write up to two whole batches (368 MB for 6 million trades, measured below). |
| Checkpoint at the *freeze* of the last settled batch, with that batch's outcome applied | Chosen. It holds only what a certificate covers: 1.3 MB for 60,000 assets, whatever the batch size. Rewinding and restarting are then the same operation. |

The difficulty is that a statement describes the account at `FundingClosed`, after the checkpoint's
cursor. Adding its effects at once is wrong, because `Revoke` and `RecoverKey` do not commute with a
standing draw. The checkpoint therefore keeps the effects aside until the fold passes that event.

A checkpoint is written when the stream since the last one has outgrown it, or after 360 batches.
A fixed interval would rewrite a defaulted dealer's backlog (61 bytes a trade) every time.

`cargo run --release -p kairn-member --example books_benchmark`, 6 million trades a batch over
60,000 instruments, three runs:

| step | time |
|---|---|
| fold one received trade | 192 to 292 ns |
| check a funding call (the net is kept as trades arrive) | 3 to 5 ms |
| the same with 1 million retried trades | 53 to 73 ms |
| verify and book a batch that settles | 99 to 152 ms |
| a batch that rolls whole, copying the rolled trades to the backlog | 1,136 to 1,264 ms |
| the same, keeping the batch's table when most of it rolled (chosen) | 446 to 659 ms |

The last two rows ran alternately. At 600,000 trades/s the fold takes under a fifth of a core, on
another task than the outbox.

**Wrong guess.** Shortfalls were first taken from the last statement. The API test then failed in 8
of 18 runs on two cores: a batch that froze before its predecessor settled retries nothing, so the
shortfall vanished for one batch while the trades were still short.

**Known gap.** Standing caps, agreements and trade ids are in no certificate. A replica that omits
an `Authorise` can put a cap that is too low into the checkpoint. The node then refuses a later
statement from every replica and stops; it never books a wrong balance.

## The outbox sends trades before it syncs them

| option | verdict |
|---|---|
| Sync, then send | Not built for trades. It adds a sync to every acknowledgement, and up to 50 syncs a second per member. |
| Send at once; sync within 250 ms, or when someone waits for it | Chosen. An acknowledgement already means a majority's disks, and trade ids make a resubmission harmless. The API says `queued` only after a sync. |

Other commands were synced first until the ledger kept their keys; [standby.md](standby.md) says why they are no longer stored.

A resent command can get `SequenceOutsideWindow` or `SequenceReused`, and the first does not say
whether it applied. Dropping it can lose a queued trade, and signing it again can withdraw twice.
The outbox asks for a linearizable log index, waits until the books have read that far, and signs
again only if the stream lacks the command. The same rule lets authorisations overtake a group that
stays refused for more than the sequence window. Otherwise a member over its pending quota could
never fund its way back under it.

Each rule was removed to see a test fail:

| removed | test that failed |
|---|---|
| syncing a command before sending it | `applies_each_request_once_whenever_the_power_fails` |
| waiting for the stream before signing again | `old_disk_does_not_repeat_a_withdrawal_from_outside_the_sequence_window` |
| overtaking refused groups | `commands_pass_trades_that_stay_refused_beyond_the_sequence_window` |
| comparing acknowledgements with the verified stream | `stops_when_the_cluster_has_lost_an_acknowledged_trade` |

The second test at first passed without its rule, because the stream won the race against the
rejection. It now delays the stream, and withdraws 14 instead of 7 without the rule.

## Signers for a late member

The admission event first carried the end of the certificate chain, which is one replica's word.
Reading every certificate since the genesis would grow by 8,640 a day. The node instead finds, by
binary search, the certificates in which one set of signers named the next, and verifies only those.
The same short list is the root of a daily statement's proof.

## The API

`trade_date` is required. With a default of "today", a retry across midnight would be a new trade.

Events are read from a replica on demand rather than stored a second time. The cursor is then valid
after a lost disk, and each statement is verified again on its way out.

One member of a local three-replica cluster, called from Python over loopback:

| request | 10 to 30 trades | 1,000,000 trades |
|---|---|---|
| submit, until all are acknowledged | 4.4 to 4.9 ms | 2.6 to 3.7 s |
| list pending | 1.4 ms (one run) | 2.4 to 2.9 s |
| statement as CSV | | 1.5 to 1.9 s |
| statement as JSON (one run) | 2.3 ms | 2.8 s |
| `kairn verify` (one run) | | 4.0 s |
| read the events, with Python's parsing (one run) | | 7.9 s |
| look up one trade | | 9 to 13 ms |

A command takes 58 to 102 ms, because the node answers only when its books show the effect, and
replicas flush a stream every 100 ms.
