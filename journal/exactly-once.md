# Exactly-once commands, node epochs and order

## The problem

Release 0.4.0 kept idempotency keys in the member node. A stalled node and its replacement each signed the same withdrawal, under different
sequences, and a balance of 1,000 became 800. A half-copied disk did the same. Deposits had no key at all. The ledger also applied a signer's commands in
arrival order, so a cap of 1,000 could overwrite its replacement of 0.

## Where the keys live

The sizes are computed, not measured.

| option | cost | why not |
|---|---|---|
| The last 100,000 keys per member, with outcomes, in memory | 320 x 100,000 x about 48 bytes = 1.5 GB, in every snapshot | Too large, and an older key still applies twice. |
| Keys in the trade-id index, under the date of use | One lookup per retained date | A quiet member's key expires after five days, which is less than 0.4.0 promised. |
| **Keys in that index, under a date that never expires** | One index record per key: 36 bytes on disk, and a fingerprint in memory | Chosen. Snapshots share the index files, and its checksums already certify them. |

The price is growth without end, at about 4 bytes of memory a key. A million keyed commands a day add about 1.5 GB a year. Funding answers and trade groups have no key.

`Admission` writes the record before `Settlement` knows the outcome, so the record holds the first command's log index, and a query reads the
outcome from the history. A repeat is recorded as *rejected*. Recording it with the first outcome would have made every reader of a stream tell
repeats from first applications, and one that forgot would book twice.

Deposit references use the same records. Only `Settlement` knows whether a supply overflows, and an index record cannot change, so it keeps the rare references
that are bound and not credited.

## Node epochs

The epoch is the high 28 bits of the sequence. The envelope does not change, the signature already covers it, and the active epoch is that of the
highest consumed sequence, so it needs no state. A claim has a random nonce: two copies of one disk would otherwise sign the same bytes, and both get `Applied`.
With 24 bits, a stolen key could use up all epochs in 16 million commands.

## Order

Requiring consecutive sequences would let one refused trade group block a funding answer. The ledger therefore keeps the highest applied sequence per
setting. A late command is rejected whole, so that a reader of the stream never has to work out which items applied.

A late `Revoke` is the exception, and cancels a later increment too. Rejecting it would leave the old cap in force, which authorises more than the member
meant; applying it authorises less, and the receipt shows the amount.

## Mixed releases

Replicas certify snapshot digests together, so a new replica may remember nothing that an old one does not. New state goes into named snapshot sections, and a
state without any is written in the old format. It follows that keys and a funding stop from before the activation stay the node's job, and that a member's
report of support applies only once every replica has reported.

300 random runs of 400 entries under rules 1 to 3, with the new commands among them, gave the same outcomes, events and snapshot bytes after every entry in both releases.
Three of them are the fixture of `tests/ledger/compatibility.rs`.
