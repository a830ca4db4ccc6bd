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

## Kept

| Default | Why |
|---|---|
| A member that reports ready and never answers delays batches | The delay is at most `funding_timeout_ms`, no result changes, and the operator can suspend it. |
| A node stops if a verified statement passes an acknowledged group that its stream lacks | That is also the evidence of a lost acknowledgement. Stopping books nothing wrong. An omission that changes the member's net fails verification first, and is read again from another replica. |
| `Query::Status`, trade numbers and log indexes show network-wide counts | They name no member, instrument or amount, and certified trade numbers need one order. With three members, a count does show how often the other two traded. |
| `ConflictingTerms` shows that a trade id is taken | One id space per date is what de-duplicates both parties' submissions. It shows no terms or parties. |
| `bench --workload ordinary` played 300 trades/s | Changed later. The rate was its only difference from `peak`, but the fixed contract gives `--rate` one default, 40,000, and other programs can rely only on that. It now differs by having no bursts. |
| Scenario results keep trade ids as given | Programs read them. The statement, the only other CSV output, escapes formulas. |

## Remaining limits

- A command that a failed node had sent can still be in flight when its replacement has caught up, for
  example on a paused replica. If the retry then gets another sequence, both apply.
- A `funding stop` made without a network is lost if the disk is lost before the node has sent it.
- A rebuilt node does not release the holds that `requires_own_record` made earlier. They stay held.

## Input files

The readers of `submit`, `deposit`, `list-instruments` and `agreements` got 220 variants of four files,
as spreadsheets and people save them. None was misread. Numbers with an exponent or separators, and
dates not in ISO form, are refused with their line: a spreadsheet rounds the first, and the others are
ambiguous.

A hand-made scenario with duplicates, invalid rows, 2^63 - 1 amounts and every event action gave the
results of the file format in both `replay` and `simulate`.
