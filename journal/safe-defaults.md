# Safe defaults

An independent reader went through the warnings and known limits, and asked of each whether a default
can give a wrong result, lose data, or show one member another's data.

## Changed

| Default | Harm | Change |
|---|---|---|
| Idempotency keys lived only in the outbox | After a lost or old disk, a retried withdrawal applied twice. | The key's digests follow the command in the signed payload. The node recovers them from its stream, and defers keyed requests until it has caught up. |
| The funding switch lived only in a file | A rebuilt node paid again after `funding stop`. | `ReportFundingEnabled` records it in the stream. The node funds only while both the file and the stream allow it. |
| A corrupt snapshot was removed, and the local history with it | With one replica, or the same damage everywhere, that was the last copy. The archive was never affected. | The files move to `quarantine-*`, which is removed once the replica serves and has the whole history. |
| Replicas that had all abandoned their logs counted as a new cluster | They started an empty network under the same id. | A report says whether a log was abandoned, and the lost-majority rule then applies. |
| The positions and backlog digests had no salt | In a small network, a member could confirm a guess of the others' trades. | Both include a hash of all members' statement salts. |
| `requires_own_record` allowed standing caps | A cap settled trades that the node had not checked. | The API refuses `authorise` with that setting. |
| After an outage of two dates, today's trades were rejected until the first `Freeze` | The back office had to submit them again. | The replica that takes them refuses them, so the outbox retries. |

Two alternatives were dropped. Starting every rebuilt node with funding off would turn each lost disk
into a default until somebody noticed. A table of idempotency keys in the ledger would grow every
snapshot, and the stream already holds each command.

## Changed in the second review

**A command in flight from a failed node** applied beside its retry. The replacement now fences
the old sequences before it sends a keyed command, and reads its stream up to the fence.

| option | verdict |
|---|---|
| Evict the ledger's window with 257 commands without effect | It needs no new rule, and serves networks founded under rules 1. For 1,000 members it is 257,000 signatures on every replica. |
| Any command invalidates the sequences 65,536 below it | Built, and failed in the simulation: `Client::execute` starts at a random gap of up to 2^19, so two operator processes fenced each other. |
| A `Fence` command, in rules 2 | Chosen: one command, and only when a start first needs it. |

The simulation used to abandon a request when the member's disk was lost. It now repeats it with the same key, and requires one application.

**After a lost disk, the idempotency keys were one replica's word.** If it omitted a withdrawal, and the back office retried before the next
statement, the test withdrew 14 instead of 7. The fence now reads the stream again, from the last index that an earlier fence covered, and two
replicas must agree on each page.

| option | verdict |
|---|---|
| Wait for the next statement | It delays the first command of every start by a batch, and a statement does not cover caps or holds. |
| Confirm every page that the books read | It doubles every member's stream, and a member could not fund while one replica is wrong and another down. |
| Confirm at the fence | Chosen. A node fences by itself after an hour, which bounds what a request waits for. |

A later review found that the waiting request also stopped the member's trades. It stayed the oldest open command while the fence skipped 65,536
sequences, so the window had no room for a group until up to an hour of the stream had been read twice. Such a request gets a new sequence before it
is sent, so the window now ignores it. `trades_are_acknowledged_while_a_request_waits_for_the_fence` failed before that change.

**Trade terms** were compared by a 64-bit xxh3 with a public seed. One chosen quantity makes it ignore the amount, as the test shows.
Rules 2 use 64 bits of SHA-256 over the id's key and the terms. The attacker needs a second preimage of a trade that is already agreed, so
2^64 attempts for each trade. The index keeps its format. The hash takes 64 to 69 ns a trade, against 4, in `prepare`, which runs ahead of
`Admission`. Storing the terms would have added 12 bytes to each 36-byte entry. A genesis now names its first rules, because a fix that waits
for `activate-rules` is not a default. The auditor compares by a hash with a random key.

**A `funding stop` without a network** was confirmed, and then lost with the disk. Nothing can preserve it, because no copy has left the machine.
So it is no longer confirmed: it applies on the node at once, and the request reports an unknown outcome until the network has recorded it.

**The holds of `requires_own_record`** carry a marker in their signed payload, so a rebuilt node finds and releases them. It fences first, because
a hold by the back office may be in flight.

**One replica that omitted an event** could stop a node. An omitted standing cap was the worse case: it entered the checkpoint, and then every
replica's later statement failed. The node now rebuilds its books from each replica's whole stream in turn, and stops only if none helps. That
takes as long as recovery from a lost disk, and the node does not fund meanwhile. Keeping several checkpoints would be faster, but nothing
bounds how far back the omission lies.

**Strangers could fill the connection limit.** A full table now closes the oldest connection of the address with the most unregistered ones. A
separate small pool for handshakes was dropped, because after a failover the members' own handshakes would displace each other.

**An auditor's key could not be revoked**, so a stolen one read every trade for ever. Rules 2 add `RevokeAuditor`.

**A mistyped key in `add-replica` stopped a network of one replica for good.** It became one of two signers, so no batch could settle, and
it could not be removed. Under rules 2 the first replica signs alone until the second has sent `ReportRules`, which proves its key.

## Changed in the third review

This review rehearsed every runbook on real processes, and combined steps that the runbooks only warned about.

**`key rotate` destroyed the old key.** After a backup, a rotation and a restore, the ledger knew only the old operator key, which no longer
existed. No member or replica could ever be changed again. The runbook's advice, a backup after each rotation, leaves older backups useless.
The old key now stays in `FILE.replaced-*`. It is revoked, so the file exposes nothing until a restore. A member's node still discards its
old key, because the recovery key replaces any.

**Ctrl-C hid the way to repeat a command.** A `withdraw` that was interrupted during an outage printed nothing, and applied when the replicas
returned. Its idempotency key was random, so a repeat would have withdrawn again. `deposit` had the same fault with its sequence.

| option | verdict |
|---|---|
| Require `--idempotency-key`, as the Python client does | It breaks every existing script, and `deposit` has no such key. |
| Print the key before each request | It also covers SIGKILL, but adds a line to standard error, where `--json` promises one object. |
| Treat SIGINT, SIGTERM and SIGHUP as an unknown outcome | Chosen: exit code 3, with the usual message. |

Release 0.5.0 also prints a generated key before the request, except with `--json`. A log line or a second JSON line would cover that case too,
but would break a program that parses all of standard error as the error object. Such a program can choose its key.

**A replica that missed a restore kept the abandoned history**, if it was far enough behind to get a snapshot. It then served old
batches with valid certificates and lost trades. It now asks the snapshot's sender for the digest of its own last settled batch, and stops
if that differs, or if the snapshot is of an earlier batch. Withholding the local chunks until one equals a peer's, as for the archive, was
dropped on paper: two replicas that install snapshots in turn would both withhold chunks that a third needs.

**`submit` kept the spaces around a trade id.** A padded export and the counterparty's plain id would be two trades, and both would settle.
Trimming would do the same to a padded id that is already in the ledger, so the file is refused. The HTTP API takes ids exactly as given.

## Kept

| Default | Why |
|---|---|
| A member that reports ready and never answers delays batches | The delay is at most `funding_timeout_ms`, no result changes, and the operator can suspend it. |
| `Query::Status`, trade numbers and log indexes show network-wide counts | They name no member, instrument or amount, and certified trade numbers need one order. With three members, a count does show how often the other two traded. |
| `ConflictingTerms` shows that a trade id is taken | One id space per date is what de-duplicates both parties' submissions. It shows no terms or parties. |
| `keygen --bic` writes the recovery key beside the signing key | Only its owner can take it offline. A node that refused to start beside it would stop every member that has not, at an upgrade. |
| A network that 0.1.0 created stays on rules 1 until the operator activates later ones | Only the operator's signed command may change a result, because auditors must upgrade first. |
| Scenario results keep trade ids as given | Programs read them. The statement, the only other CSV output, escapes formulas. |

## Remaining limits

- A rebuilt node does not release the holds that the policy of release 0.1.0 made. They stay held.
- A replica that missed a restore still keeps its history if the snapshot's sender lacks that batch's chunk, or runs 0.3.0 or earlier.
- A member's command with `--json` that gets SIGKILL has not printed its key. A script should choose `--idempotency-key` itself.
- `allow_lost_majority` stays in force until the operator unsets it. It is off by default.

## Input files

The readers of `submit`, `deposit`, `list-instruments` and `agreements` got 220 variants of four files,
as spreadsheets and people save them. None was misread. Numbers with an exponent or separators, and
dates not in ISO form, are refused with their line: a spreadsheet rounds the first, and the others are
ambiguous.

The third review gave 588 variants to the six scenario files, `submit`, `deposit`, `agreements`, `member.toml`, `replica.toml` and
`network.toml`. None was misread.

A hand-made scenario with duplicates, invalid rows, 2^63 - 1 amounts and every event action gave the
results of the file format in both `replay` and `simulate`.
