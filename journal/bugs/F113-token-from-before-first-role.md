# F113: an order token from before a node's first role survives another node's takeover

Status: fixed

A model testing the fix of [F106](F106-stale-token-renewed.md) found it. That fix caused it.

**Symptom.** A node started during an outage, and issued an order token. The standby was then promoted. A delayed `POST /v1/promotion` with that token undid the failover.
Likewise, a delayed `PUT /v1/funding` at a node that started on an empty directory lifted a stop that the previous active node had confirmed since, and the next trade was paid.
`docs/member-api.md` says that a takeover makes every token stale.

**Cause.** `RequestOrder::record_epoch` sets `first_position` to 0 for the first role of a process. So every earlier token is valid in that epoch, whoever has claimed one or signed a command meanwhile.

**Fix.** Those tokens stay valid only if the node becomes active, and either no epoch was ever claimed or `last-run` shows that the previous one was claimed on this directory, at this path and machine.
That process has ended, because this one holds the directory's lock. A clone disproves that, so [F157](F157-token-of-a-clone.md) requires an orderly stop.

That made `promote` fail on a standby that had just been started, so the request for a promotion's token now waits up to 10 s for the start (`promotion_waits_for_a_standby_that_is_starting`).

**Rejected.** Comparing node ids: a copy of the directory has the same id, and its original may still confirm requests.

**Cost.** A command that waits for the start of a node on a new, copied or 0.5.0 directory, fails with a stale token, and its caller repeats it.

**Tests.** `token_of_a_starting_node_undoes_no_later_takeover` and `token_of_a_starting_node_is_valid_only_if_its_directory_was_the_last_active_one` (kairn-member).
