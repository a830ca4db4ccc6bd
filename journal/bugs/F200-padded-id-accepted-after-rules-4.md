# F200: the counterparty does not know a padded id that is accepted under rules 4

Status: fixed

A model testing the fix of [F192](F192-padded-id-at-failback.md) found it. The fix of [K36](K36-respelled-id-settles-twice.md) is incomplete. It needs a row of 0.4.0 that is still queued at the activation of rules 4, so it is rare.

**Symptom.** The buyer's node of 0.4.0 queued `"T1 "` behind a full batch, was upgraded, and was down while rules 5 became active. At its start it sent the row, which settled. The seller's node then accepted `"T1"`
with the same date and terms, and the buyer paid twice (B3, C2). `docs/upgrades.md` says that "the API of either party's node rejects" that row. It repeated in 3 of 3 runs. If the row is accepted before the activation, `"T1"` is rejected.

**Cause.** `Scanner::scan_stream` (`kairn-member/src/api/padded_ids.rs`) ends for good at the first page with a batch of rules 4. The ledger still accepts a padded id in a group without the conflict flag, as an inherited row is.
Only the node whose outbox had the row knows it, from `queued_ids`. A standby of the buyer that had ended its scan accepted `"T1"` too (one run).

**Fix.** The scan continues until the retention floor has passed the last trade date that can have been queued before the activation. It stores that date, and learns it from the stream if the replicas cannot name it.
From two days after the activation, a start delays only trades of those dates.

**Rejected.** Noting the ids in the node's own event consumer: a node that starts from a checkpoint would still need the scan.

**Cost.** On an upgraded network, each node reads its stream twice for `retention_days` after the activation, and a first scan covers those days too.
A first scan of 5,050,000 trades of one member added 0.4 s to a start, from 0.32 s to 0.74 s and 0.75 s, on loopback with a loaded 32-core machine. The first start after the upgrade took 2.5 s in all. No submission got the scan's 503, because each waits 2 s for it.

**Limit.** The check is at the API, so it needs the padded trade to be accepted first. If the counterparty's `"T1"` is accepted while `"T1 "` is still queued, they are two trades, as they were under 0.4.0.

**Test.** `counterparty_knows_a_padded_id_that_is_accepted_under_rules_4` (kairn-member): a running node, one that was down, and one that lost its file.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The search for earlier spellings is gone, with this fix and its test. A node refuses the dates concerned; see [K36](K36-respelled-id-settles-twice.md).
