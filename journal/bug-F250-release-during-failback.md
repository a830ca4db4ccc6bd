# F250: a release during the failback's check is undone by the queued conflicting row

Status: open

A model testing the fix of [F130](bug-F130-failback-holds-released-trade.md) found it. That fix is incomplete. The trade only waits, and an event reports the hold.

**Symptom.** A superseded node had a queued conflicting row, and the member held that trade at the active node. The back office released it there while the first node was promoted, without `--hold-released`.
Both calls succeeded, and the row then held the trade again (C27, and "Conflicts with a release" in `docs/member-api.md`). In either order of the two calls, one of them must fail.
The window is a few milliseconds on an idle host, and includes the claim's disk writes and its round trip. It showed in 2 of 10 attempts with random offsets, and the test sweeps the offset.

**Cause.** `RoleManager::update_role` (`kairn-member/src/role.rs`) calls `check_inherited_rows` before it claims the epoch. The other node can confirm a release until the claim applies, and nothing checks again.
By the code, a node that crashes between `store_role` and its claim also becomes active at its next start without a check, however much later that is.

**Proposed fix.** After the claim, wait for the books to reach `claim_index` and check again, before the outbox signs an inherited row. Or make the claim conditional on the member's sequence at the check, so that the ledger rejects it after a later command.

**Why it is open.** Both proposals were checked against the code, and neither was built. A check after the claim comes when the other node is already superseded: failing then leaves the member without an active node,
and going on without the row's flag lets a disputed trade settle ([F181](bug-F181-earlier-release-strips-later-conflict.md)). A conditional claim is a new ledger command, and a busy active node would make it fail at each attempt. The member can release the trade again.

**Test.** `test_failback_undoes_no_concurrent_release` in `tests/known_issues` is expected to fail.
