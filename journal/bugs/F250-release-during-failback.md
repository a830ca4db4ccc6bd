# F250: a release during the failback's check is undone by the queued conflicting row

Status: fixed

A model testing the fix of [F130](F130-failback-holds-released-trade.md) found it. That fix is incomplete. The trade only waits, and an event reports the hold.

**Symptom.** A superseded node had a queued conflicting row, and the member held that trade at the active node. The back office released it there while the first node was promoted, without `--hold-released`.
Both calls succeeded, and the row then held the trade again (C27, and "Conflicts with a release" in `docs/member-api.md`). In either order of the two calls, one of them must fail.
The window is a few milliseconds on an idle host, and includes the claim's disk writes and its round trip. It showed in 2 of 10 attempts with random offsets, and the test sweeps the offset.

**Cause.** `RoleManager::update_role` (`kairn-member/src/role.rs`) calls `check_inherited_rows` before it claims the epoch. The other node can confirm a release until the claim applies, and nothing checks again.
By the code, a node that crashes between `store_role` and its claim also becomes active at its next start without a check, however much later that is.

**Fix.** Unlike a release before the check, this one has a known order. A node that is not active queues no row, so a release that it first sees after the check is later than all of its rows.
From the check on, the outbox records the member's releases. After the claim, the node waits for its books, removes the conflict flag of each row that conflicts with such a trade, and only then becomes active (`apply_late_releases`).
So both calls succeed, the trade stays released, and the row is rejected for its terms. An instruction of the counterparty does not count, nor does a release that a node sends by itself.

**Rejected.** Failing the promotion after the claim leaves the member without an active node. A conditional claim is a new ledger command, and a busy active node would make it fail at each attempt.
Removing the flag for an earlier release too lets a disputed trade settle ([F181](F181-earlier-release-strips-later-conflict.md)).

**Cost.** The promotion of a node with queued trades waits for its books once more. The record is in memory, so a crash during the promotion leaves the flag, and the next start is that of [F251](F251-returning-original-holds-released-trade.md).

**Test.** `failback_undoes_no_release_at_any_time_of_the_promotion` (kairn-member).
