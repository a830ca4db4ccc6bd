# History as durable as the log

## The problem

A replica with an empty disk installed a snapshot, reported itself serving, and then copied its history in the background. The
runbook says to repair the next replica once the last one serves. `experiments/replica-repair/run KAIRN` does that to three replicas,
with 17,280 empty batches and 1 MiB of log retention: it erases each, and then replaces each. On 0.4.0 they served after 0.3 to 0.7 s,
with 11 to 89 chunks. `status` was healthy at the end, and `audit` failed at batch 1.

Three more gaps had the same effect. A replica signed a snapshot before it had synced the history under it. The scrub read one random chunk
in five minutes, while 30 were added. And nothing compared the catalog with the directories, so a deleted archive went unnoticed.

## What "serving" waits for

| Option | Outcome |
|---|---|
| Do not vote until the history is complete. | Rejected on paper. A year is 650 GB, and the network would tolerate one failure less for an hour. |
| Vote, but take no commands. | Rejected on paper. One bad chunk on a majority would stop trading, which needs no old history. |
| Put the history into the snapshot. | Rejected on paper. One lost chunk would block every rebuild. |
| Work as before, and only report "not serving". | Chosen. The report is what operators and scripts wait for. |

A batch that nobody has must not block the report for ever, but a peer that is down may have it. So a batch stops counting once every voter has said that it lacks
it, or the operator has declared that voter lost. A timeout would have been simpler, and would have said "repaired" exactly when one stopped disk held the last copy.

The purge needed no new mechanism. It already waits for a majority's signatures of a snapshot, so the signature now follows the sync of the history.
By induction over snapshots, every batch is on a majority when it leaves the log.

## Speed

The same rehearsal, with about 18,000 chunks of 500 bytes, in the test profile. The host had 32 cores, a load average of 50 to 110 from other work, and a shared disk.
The runs did not alternate, so only the order of magnitude counts.

| Backfill | Until serving |
|---|--:|
| Two requests and two syncs per chunk, as from a 0.4.0 peer | 110, 158 s |
| 128 chunks per request and directory sync; files synced one by one after their writeback was started | 38, 43, 62, 65, 79 s |
| The same, with 16 threads for the files' syncs | 3.3, 3.5, 3.8, 5.8, 8.4 s |

The guess that starting all writebacks would make the syncs cheap was wrong. Each still slept, and the worker spent 40 of about 57 s waiting for a core
after its wake-ups. A small test of the syncs alone had shown little gain from threads (0.5 to 3.0 ms a file, against 0.5 to 0.9), at normal priority.
`syncfs` was not tried: it also waits for every other file on the disk. Both rehearsals ended with a clean audit and a verified backup.

The first test of the fault passed with the fix removed, because the grouped backfill of 60 chunks beat the poll of the status. It now delays that worker.

## A damaged snapshot

The obvious scrub restarts the replica when a file fails. That turns damage that harms nothing yet into a lost disk, and with the same damage on a majority,
into a lost network. The replica therefore reports it, and rebuilds only while a majority of the others serves. Fetching only the file is not possible: each
replica salts its own index.

## An abandoned history

Before it installed a snapshot, a replica asked the sender for the digest of its own last batch, and continued if the sender had none. Snapshots now list
the history epochs, so the check is local, and always decides. Two siblings remained. A replica answered reads of settled batches before it had rejoined, and
it supplied chunks to a peer's backfill. Both now need contact with a majority. The cost is that `kairn batch` does not work during a lost majority.

## A wrong copy

A copied chunk was checked only by its checksums and its neighbours' log indexes, so one replica's wrong history spread to each rebuilt one.

| Option | Outcome |
|---|---|
| Check the certificate against the next batch's `previous_digest`. | Kept. It costs one hash, and starts at the certified snapshot. It misses a changed event beside the right certificate. |
| Put a digest of each chunk into the next certificate. | Rejected on paper. It hashes 90 bytes a trade on every replica, and covers no history from before rules 4. |
| Require an equal copy on a second peer. | Kept. Equal file digests settle it; otherwise the second copy is downloaded, and the events are compared. That also works with 0.4.0. |
| Wait for a stopped peer that may have a second copy. | Rejected on paper. The batch would have one live copy meanwhile, and a lost disk is likelier than wrong events under the right certificate. |

## Chunks after the snapshot

A restart removed them, because the replay writes them again. A replica that installed a later snapshot instead had then destroyed a copy, in the test
the last one. Leaving them in place would have served an abandoned history after a restore. They now keep another name until the chain confirms them.

## Limits

- The guard against removing a needed copy is in the command line, not in the ledger, which does not know what is on a disk.
- A restore by 0.4.0 began no epoch. A replica that has been away since before one must start with an empty directory.
