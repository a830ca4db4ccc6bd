# Independent review

A model that wrote none of the code read the path of a trade: outbox, client, intake, consensus, log,
both ledger stages, netting, attestation, snapshots and the trade-id index. A [second review](#the-second-review)
read the member's books, its API and the harness, and a [third](#the-third-review) the changes between
releases 0.1.0 and 0.2.0. A [fourth](#the-fourth-review) read those up to 0.3.0. All findings came from reading; none came from a failing run.

## Defects fixed

| Defect | Consequence | Fix |
|---|---|---|
| `Settle` lists the backlog of each pair of members, up to 4.2 million items, but a payload was limited to 16 MiB. The leader ignored the error. | With about 1.8 million pairs in the backlog (at 9 bytes each; 1,400 members can reach it) no batch would settle again, under any leader. | The limit is 128 MiB, and a test ties it to `MAX_MEMBERS`. |
| The funding policy released its own hold although the back office had since held the same trade. The ledger keeps one hold per party. | A held trade settled. | A hold by the back office takes the trade from the policy, durably, before it is sent. |
| `Client::execute` reported `UnknownKey` for a command that it had already sent. | A deposit that applied just before a key rotation looked failed, and could be repeated. | It reports `OutcomeUnknown`, with the sequence. |
| Any key could open any number of connections. | Without file descriptors a replica cannot open a file, and stops. | Connections may use three quarters of the descriptors. |
| `is_trade_group` read one byte, but postcard also decodes a padded variant index. | A member could pass the disk-full refusal, and put trades in the lane of funding commands. | It decodes the index. |
| `.cargo/config.toml` forced the AVX-512 backend of curve25519-dalek, whose build script then panics on other architectures. | No build on ARM. | Other targets select the serial backend. The override was checked with a stub build script, not on ARM. |

For the first, a smaller `Settle` would be better: only agreements with a value limit need the sums.
That changes the certified digest and the format, so the limit was raised instead. A cluster has not been
run with such a backlog. A follower must receive the entry within the 3 s page timeout.

## Libraries

- **Signatures.** The batch equation is hand-written on curve25519-dalek's primitives. Compared line by
  line with `ed25519_zebra::batch` and with its single verification, it has the same rules: canonical `s`,
  any encoding of `A` and `R`, the original bytes in the challenge, and the cofactor. A new test compares
  both on all 64 combinations of torsion in `A` and `R`. It stays, because the library cannot cache keys.
  The cache's own gain is [below](#the-key-cache).
- **openraft.** Writes are serialised, the vote is durable before `save_vote` returns, and entries are
  readable when `append` returns. The commit index is not stored, so a replica serves only after a read
  barrier, as openraft asks. `try_get_log_entries` omits payloads. That is correct only because 0.10.2
  replicates through `limited_get_log_entries`: check it at each upgrade of the pinned version.
  `allow_log_reversion` is safe only together with the rejoin rule.
- **rustls.** Both verifiers check the handshake signature against the certificate's key, TLS 1.2 and
  resumption are off, and the client pins the server's key.
- **tonic.** Every service sets a decoding limit that covers its largest message.
- **fsync.** Files are synced before a rename and directories after it. A failed sync is never retried,
  and recovery rewrites the unconfirmed tail.

## The replaced isolation check

Commit db8e64a replaced a check of `kairn-verification`, so it needed a second reader. The old check bounded an
isolated replica's `last_settled` by the `last_frozen` of its own first status, which wrongly flags a replica
that replays committed entries. The new bound is the last batch that the network froze before the isolation.

It is as strict for a replica that had caught up, and it also checks `last_frozen` and no longer trusts the
replica's first report. It is looser only for a lagging replica, and only up to batches frozen before the
isolation. Neither version detects the settlement of such a batch during the isolation, because `Settle`
carries no time. The replacement is accepted.

## Dependencies and duplication

`cargo audit -D warnings` found nothing in 436 packages, with the RustSec database of 2027-01-01 (commit 4aa6f0f,
1,729 advisories). As a control, it reported three advisories for a lock file with h2 0.4.1. It could not check for
yanked versions offline. The first review had only the database of 2025-02-24.

Two unused dependencies and four unused functions were removed. Of the 60 largest repeated passages, all
but the two pages' HTML header, which is now one template, were signatures, imports or field lists.

## The second review

The fixes to the member node and the connection limit are in [safe-defaults.md](safe-defaults.md). Beyond the known
weaknesses, reading found these:

| Defect | Consequence | Fix |
|---|---|---|
| `GET /v1/events` verified each statement, but not that the page had them all. | One replica could omit a `settled` event, and the back office's cursor passed it for good. | A second replica must serve the same bytes. That doubles the reads of this route. |
| The owners of holds were only in a file. | With an old disk, the policy released a trade that the back office had held since. | The owners are derived from the stream. |
| Two reports of the funding switch could apply in either order. | The stream could say "enabled" after a stop, and a rebuilt node would pay. | One task sends them, one at a time. |
| Books that had gone back to their checkpoint still counted as ready. | The API showed old balances as current. | They are ready again once they reach the log's end. |
| A replica that sent heartbeats and no events failed no check. | The node never funded again, and logged nothing. | The ledger's last settled batch, which the node reads every 10 s, must be in the stream. |
| The outbox took the recovery key's sequences for the member's. | It could miscount its sequence window. | It ignores them. |

### The key cache

`examples/signature_cost.rs` verifies the same 20,000 signatures from 320 keys with both verifiers, alternately, with
the AVX-512 backend. These are the ranges of nine runs, in microseconds per signature, on a machine with other load.

| batch | `ed25519_zebra::batch` | with the cache |
|--:|---|---|
| 10 | 16.3 to 21.4 | 11.5 to 15.4 |
| 20 | 15.8 to 22.8 | 11.7 to 16.3 |
| 40 | 16.1 to 22.8 | 12.2 to 17.1 |
| 100 | 18.2 to 22.2 | 14.7 to 16.9 |
| 200 | 13.9 to 19.4 | 9.2 to 13.5 |

The cache was faster in all 45 pairs, typically by a quarter, so it stays. Three further ideas were dropped without a
build. Wider tables per key would save about 22 of 79 point additions, but curve25519-dalek cannot combine a subset of
precomputed tables. Shorter coefficients would weaken the check. Decompressing four commitments at once needs our own
field arithmetic.

### The harness

Each variant of `CheckFailure` but `Audit` has a test that plants its defect. Latency counts from a trade's scheduled time,
and finality from the scheduled close, so a stall or a late `Freeze` counts in full.

Finality could be understated. The members read the wall clock once and then used the monotonic one, but the leader closes
batches by the wall clock. A forward step of it, or a preemption between the two first readings, lowered every later sample by
that much. A sample is now the larger of the two clocks' values. That would explain the [low figures](peak.md#a-caution-about-the-measure),
but it is not proof: in 45 minutes on the same kind of machine, the wall clock made no step of 20 ms or more.

Three figures follow their definitions and can still mislead:

- `finality_ms` counts the empty batches of a scenario's drain. `batches` has each batch's slowest member.
- `longest_ack_gap_ms` ends at any member's acknowledgement. `ack_ms.max` shows a member that waited longer.
- A workload with a default passes its progress check once one trade has settled, so read `settled` and `pending`.

## The third review

| Defect | Consequence | Fix |
|---|---|---|
| After a lost disk, one replica's stream restored the idempotency keys. | A retried withdrawal applied twice. | [Two replicas confirm them](safe-defaults.md#changed-in-the-second-review). |
| A follower of 0.1.0 rejects an append with a recipe, and gets the entry only once the recipe has expired. | With a new leader, one spreading follower and three old replicas, the median acknowledgement took 356 and 407 ms, and the slowest 5.1 s. | Nobody spreads while a replica reports that it implements only rules 1. The median is then 22 ms. |
| Python's `Trade` and `TradeResult` had stopped being dataclasses, and the Rust client had lost `reject_page`. | Programs that followed the documentation of 0.1.0 failed. | Both work again. |
| Both builds reported version 0.1.0. | An operator could not see which replicas were upgraded. | The version is 0.2.0. |

The second defect shows only if a member uses the new follower: two runs in which that was left to chance missed it.

One guess was wrong. Shunning both replicas that disagree on a page seemed to select the same pair for ever, but
shunning also records a failure time, so the replicas are tried in turn.

Reading found nothing in these:

- **Recipes.** The digest covers the assembled payload, the bundle cache is bounded, and a failure falls back to whole entries.
- **The two-step lookup.** The flushed count is read before the runs are searched, and again after the memtables, so an entry that
  moves in between is found. A weak pointer keeps a replaced index from having the same address.
- **Hedging.** Both copies have the same sequence and bytes, and a refusal by the standby is ignored.
- **Netting ahead.** Every change of the backlog or the members discards the prepared freeze, and a prepared statement is used only with the
  same movements, a covering authorisation and no cancellation.
- **The failure detector and reads.** No timeout affects safety, and a read still waits for a majority's answer to a later message.
- **Rules 2.** Under rules 1, the new commands get the rejection that 0.1.0 gives an unknown variant.
- **History**, the archive's readmission, the connection table, and the bulk encoders.

The auditor, `replay` and the independent check were not read.

### Replaced fault tests

| Change | Verdict |
|---|---|
| A lost reply is resent after 50 to 60 ms, not 400 to 510 | As strict. It still compares the bytes, and `hedging.rs` keeps the old limits for a dropped hedge. |
| The test of shedding was removed with it | `hedging.rs` tests both of its properties: a lagging replica is left, and none is if all are slow. |
| A leader's blocked writer became a sync delay of 3 s, in virtual time | Stricter. The commit and the handover now have time limits, which end before the sync does. |
| A minority must refuse after 750 ms, not 1,250 | Stricter. |
| The simulation repeats a request across a lost disk, and no longer releases the policy's holds | Stricter. |
| The flood in the fair queue has distinct sequences | As strict. Equal commands would now be dropped, and be no flood. |
| The auditor's fuzzer also counts a violation that `finish` reports | As strict. Duplicate detection moved there, and the limit is the same. |
| The activation of rules starts from a genesis of rules 1 | Stricter: the change of rules is real. |

### The rolling upgrade

Five replicas and four member nodes ran as processes, on a network that 0.1.0 had created. The Python client of 0.1.0 submitted several thousand
trades a second, and withdrew under idempotency keys. The steps were: a new member node against old replicas, three replicas upgraded, one
replica and the member node back to 0.1.0, all replicas upgraded, `activate-rules 2`, restarts of an old and a new member node, and a lost
member disk. It ran twice, the second time with 0.2.0 set to spread at any rate, beside a simulation run.

No call failed, and the slowest submission took 361 and 932 ms. All 349,400 and 273,900 trades settled, and every cash balance was exact. Trade ids from before
and after the activation gave `duplicate`, or a rejection with other terms. Each release verified the other's statements, and both auditors
passed. `activate-rules` was rejected while an old replica remained.

## The fourth review

It read the incremental netting, the production code that changed from 0.2.0 to 0.3.0 outside the harness, intake, the access checks, and the auditor's replay of batches.

| Defect | Consequence | Fix |
|---|---|---|
| The owners of holds came from one replica's stream. | After a lost disk, a replica that omitted a hold by the back office made the policy release the trade, and it settled. A test reproduced that. | The fence, which two replicas confirm and every release waits for, also reads those holds. The file of policy holds excludes them, and a rebuild adds none. The last has no test. |
| The auditor checked only the size of a retry slice. | It would have passed the retry of a held trade, and any breach of rules 3. | It derives absence itself, and checks both. A planted defect in the ledger's selection now fails the audit of random histories. |
| The selection of a slice read the whole backlog. | 31 to 65 ms a batch at 7 million trades. | [A cache](retry-slices.md#slices-in-a-long-default-rules-3). |

Release 0.1.0 did not mark the policy's holds. After an upgrade straight from it, those since the last checkpoint now count as the back office's,
and need a manual release. Telling them apart would need the holds at that checkpoint, and the error is on the safe side.

Reading found nothing in these:

- **Zeros ahead of log appends.** They are written only past the last record, under the lock that markers take too. Twelve zeros are a record only if the salted
  checksum of no bytes is 0. After a torn write, recovery stops at the first invalid record and truncates the file there, so no later sector that reached
  the disk can become valid again. A marker after the gap reports corruption only if it covers that record.
- **Netting in steps.** Slots keep the order of first appearance however the trades are divided, and the number of shards changes no output.
- **openraft.** A pre-vote carries the next term and changes no state, so the recorded grant matches the term that `campaign` tests, and can only delay it.
- **Priorities.** `rustix::process::nice` acts on the calling thread. No low-priority worker calls `run_blocking`, whose new threads would inherit its priority.
  Only `Settlement` uses the netting pool, so a step that holds its lock there cannot steal a job that needs it.
- **Deferred history writes.** `seal` and the size limit still wake the writer, and `reset` discards only what a snapshot replaces.
- **The crate table** of `ARCHITECTURE.md` matches `cargo metadata`. No third-party version changed since the third review, nor did the use of tonic, rustls or signatures.

`cargo audit -D warnings` found nothing in 436 packages, with the same database of 2027-01-01, the newest available. It did not check for yanked
versions. RustSec has no Python advisories, so the Python client's two dependencies are unchecked. One unused dependency was removed, and three files
with two jobs were split. The 50 largest repeated passages were signatures, field lists or test set-up.

## Known weaknesses, not fixed

- Trade ids are one namespace per date, so a member can learn that an id is in use, or take it first.
- A stranger's TLS handshakes cost CPU time, and a flood from thousands of addresses could still displace a handshake.
- Under rules 1, and for ids accepted before rules 2, terms are still compared by xxh3.
- The first keyed command after a start waits for two more readings of the stream since the checkpoint: the whole history after a lost
  disk, and otherwise about an hour's at most. That was not timed on a large stream.
- A hold that another program places with the member's key, while the node runs, is known from one replica's stream only.
- The auditor does not check that the slices of a large backlog reach every trade in turn.
