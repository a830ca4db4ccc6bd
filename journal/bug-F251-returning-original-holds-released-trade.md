# F251: a node that returns after its copy was active holds a released trade

Status: open

A model testing the fix of [F130](bug-F130-failback-holds-released-trade.md) found it. That fix is incomplete. The trade only waits, and an event reports the hold.

**Symptom.** A node's machine failed with a conflicting row `queued`. The member started an earlier copy of the node's directory elsewhere, which `docs/member.md` allows, and held and released the trade there.
When the first node started again, it became active by itself, and its row held the trade (C27). `docs/member-api.md` says that a conflicting row "must not hold one that was released after it".
It showed in each run. If the replacement starts on an empty directory, the first node is superseded, and its promotion is checked.

**Cause.** Both directories have the same node id, so `decide_start_role` (`kairn-member/src/role.rs`) returns `Active`. `RoleManager::start` then activates the node without `check_inherited_rows`, which only a promotion calls.

**Proposed fix.** At a start, if the ledger's epoch is later than the last one that this directory claimed (`last_run.rs` has it), run `check_inherited_rows`. If that finds a row, start as superseded, so that `kairn promote --hold-released` decides.

**Why it is open.** The proposal was checked against the code, and not built. The books start only after `RoleManager::start`, so the check would need the node to start inactive and promote itself. The restore of an old disk also finds a later epoch,
and the check also counts a release from before the row, or an instruction of the counterparty. An ordinary restore could thus leave the member without an active node, which misses its funding calls. The member can release the trade again.

**Test.** `test_returning_node_undoes_no_release_of_its_replacement` in `tests/known_issues` is expected to fail.
