# F116: after a restart, a repeat with other terms overtook its queued copy

Status: fixed

A model testing the fix of [F105](F105-repeat-overtakes-queued-copy.md) found it.

**Symptom.** A trade was `queued` behind a quota, and so was a repeat of it with another amount. The node restarted. The repeat settled, and the first copy was rejected.
Without the restart, the first copy settles.

**Cause.** A start rebuilt the queue in the order of the chunks' ids, and a chunk's id is the index of its first record. Rows that returned to the front of a queue, or moved to a lane, had higher ids than the rows behind them.

**Fix.** Such a chunk is stored with a priority (`Record::Requeued`), and a start sorts by that first. The groups of a fence are stored newest first, and groups are signed again in the order of their first sequences,
so a torn write keeps the order too. No test tears such a write.

The same kind, without a restart: once 128 commands had passed a refused group, the node signed it again behind the later ones. It now sends a fence, and signs all of them again in order. That needs rules 4.

**Rejected.** Storing all later chunks of the queue under new ids: each refusal would write up to 5,000,000 rows.

**Cost.** A new kind of outbox record, which 0.5.0 cannot read. One fence for every 64 to 128 commands while a group is refused.

**Tests.** `restart_keeps_the_order_of_rows_that_moved_between_queues` and `refused_groups_keep_their_order_while_commands_pass_the_sequence_window`.
`tests/regressions/outbox/test_lane_order.py` checks the settled amount on real processes.
