# Independent review

A reviewer who wrote none of the code read the path of a trade: outbox, client, intake, consensus, log,
both ledger stages, netting, attestation, snapshots and the trade-id index. The member's books, the
history files, the auditor and the harnesses were not read. All findings came from reading; none came
from a failing run.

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
  The cache's gain was not measured apart from that of AVX-512; if it is small, return to the library.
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

`cargo deny check advisories` found nothing in 434 packages. That proves little: the available copy of the
RustSec database was dated 2025-02-24, and many locked versions are newer. Repeat it with a current one.

Two unused dependencies and four unused functions were removed. Of the 60 largest repeated passages, all
but the two pages' shared HTML header are signatures, imports or field lists.

## Known weaknesses, not fixed

- A party without a registered key can still fill the connection limit and keep new connections out.
  Restrict the replicas' port to the network's participants.
- A network of one replica accepts `AddReplica` without proof that the new one runs. A mistyped key then
  stops settlement for good.
- Trade ids are one namespace per date, so a member can learn that an id is in use, or take it first.
- The index compares terms by a 64-bit xxh3 hash. A counterparty that submits first could construct other
  terms with the same hash, and the member would get `duplicate`. Its stream still shows the true terms.
