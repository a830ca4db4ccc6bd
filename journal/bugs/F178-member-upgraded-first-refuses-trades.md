# F178: a member that upgrades before the replicas of 0.4.0 refuses every trade

Status: fixed

A model testing the fix of [K36](K36-respelled-id-settles-twice.md) found it. That fix caused it.

**Symptom.** The replicas ran the real 0.4.0, and one member installed the new release. `docs/upgrades.md` allows that "before or after the replicas". Every new trade of every date got 503
`the member node is still reading its event stream`, until one replica was upgraded. Meanwhile `/readyz` answered 200, and `/v1/status` had `is_ready: true` and no problem, although the manual says that such a node is not ready.
It repeated in 5 of 5 runs. With replicas of 0.5.0 or of this release, the trade is accepted. `tools/rehearse_upgrade.py` from 0.4.0 failed at its first restart.

**Cause.** `Scanner::find_first_date` (`kairn-member/src/api/padded_ids.rs`) sent `Query::Network`, which 0.4.0 lacks, so `prepare_first_scan` failed for ever. After one failure per replica, `has_failed` made `is_scanning`
false, and nothing else reported the state. The same held if the history of the window is lost.

**Fix.** If the replica lacks the query, the floor comes from the last close in its status and `retention_days`. A node that refuses today's trades is not ready, whether or not its scan has failed, and reports `reading_trade_ids`.

**Rejected.** A scan from index 0 would need history from before the window. The node's clock alone would miss dates if the ledger's clock is behind.

**Cost.** A node whose window has lost history stays unready until `skips_padded_id_check` is set.

**Test.** `node_takes_trades_beside_replicas_that_lack_the_later_queries` (kairn-member), with a proxy that refuses them.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The search for earlier spellings is gone, with this fix and its test. A node refuses the dates concerned; see [K36](K36-respelled-id-settles-twice.md).
