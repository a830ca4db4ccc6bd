# F179: a restart forgets a padded id, and its repeat settles again

Status: fixed

A model testing the fix of [K36](K36-respelled-id-settles-twice.md) found it. That fix was incomplete.

**Symptom.** During an upgrade, the buyer ran the new release, and the seller 0.4.0. The seller submitted `"T1 "`, which settled. The buyer's node rejected `"T1"`, so it had read the id. It was then restarted cleanly, while one of
three replicas was stalled. Once `/readyz` answered 200, `"T1"` was accepted, and the buyer paid twice (B3, C2). It repeated in 5 of 5 runs. Without the stalled replica the node usually wins the race, and rejects the row.

**Cause.** `Scanner::run` (`kairn-member/src/api/padded_ids.rs`) treated a stored scan with a cursor as complete: `unscanned_date` was `None` at once. That file was written only every 600 s, and neither for a new id nor at a stop.
So the ids of up to ten minutes before the stop, and of the whole downtime, were unknown until one fixed replica had served them. A stalled replica takes 2.5 s to leave.

**Fix.** With a stored cursor, submissions wait until the scan has reached the log index of the start, as in the first scan. The file is written every 30 s, only to shorten that read.
The scan leaves a replica that sends only heartbeats while the books are ahead of it.

**Rejected.** Making every submission wait until the scan has reached the books' cursor would refuse trades whenever one replica stalls. It would not close the race with a counterparty on 0.4.0 either, which can send `"T1 "` after `"T1"`.

**Cost.** Before rules 4, a restarted node takes trades only after that read. Each stalled replica that it tries adds 2.5 s, and a submission that has waited 2 s gets 503.

**Test.** `node_takes_no_trade_at_each_start_until_it_has_read_the_padded_ids` (kairn-member). No test covers the replica that sends only heartbeats.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The search for earlier spellings is gone, with this fix and its test. A node refuses the dates concerned; see [K36](K36-respelled-id-settles-twice.md).
