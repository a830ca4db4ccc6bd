# F317: while the books lag, a withdrawal reports a projected shortfall that omits it

Status: fixed

A model testing the fix of [F287](F287-hold-file-behind-projections.md) found it. It is not a regression: 0.5.0 has it too. It is minor, and needs no fault.

**Symptom.** A member's balance exactly covered its pending purchase. It withdrew 1 while `kairn rotate-key` ran. The withdrawal applied, and its result had no `projected_shortfall`, although the shortfall was 1.
`docs/member-api.md` promises that field, and it is the only warning that the withdrawal makes trades roll (I18). With an existing shortfall, the result has the amount from before the withdrawal. Later reads are right.
The test failed in each of its runs, with this program, the one from before F287's fix, and 0.5.0. With continuous withdrawals it showed at 7 of 24 rotations, and never without a fault or a rotation.
Pausing one of three replicas for 5 s has the same effect on continuous withdrawals: 3 of 9 pauses with this program, and 4 of 9 with each of the other two. Those responses took 2.0 s.

**Cause.** `execute_command` (`kairn-member/src/api/commands.rs`) keeps the `MemberNode` from the start of the request. The rotation stops that node before its books have the withdrawal.
`wait_for_own_commands` (`api/freshness.rs`) then returns without saying that the books are behind, and `find_shortfall` scans them. The same happens whenever the books need more than `CATCH_UP_TIMEOUT`, such as while the replica that serves the stream is paused.

**Fix.** Once it has applied, every withdrawal waits until the process's current node has the end of the log, and scans that node's books.
At the request's 30 s deadline it answers `outcome_unknown`, with a message that the withdrawal has applied. So does a failed refresh of the directory, which used to omit the field. A repeat with the same key gets the stored receipt, and then the figure.

**Failed.** The first attempt waited only if `wait_for_own_commands` timed out. Real rotations still gave the old figure in 5 of 5 runs: `OutboxState::stop` drops the barriers, so `wait_for_books` succeeds on a node that is stopping.

**Rejected.** `outcome_unknown` after 2 s would make `kairn withdraw` exit with code 3 at an ordinary rotation. With 503 a caller could assume that nothing changed, and use a new key.

**Cost.** One more query per withdrawal. While other members are active, it often takes 1.2 s instead of 0.2 s. While the books lag or the network is unreachable, its response takes up to 30 s instead of 2 s, and can be `outcome_unknown` although it applied.

**Tests.** `withdrawal_takes_its_shortfall_from_the_next_node` and `withdrawal_that_the_books_lack_has_an_unknown_outcome_and_applies_once` in `kairn-member/src/api/freshness_tests.rs`.
`read_fails_until_the_books_show_a_confirmed_withdrawal` expected the response during a stall, so it now ends the stall once a read has failed. `read_fails_until_the_books_show_a_confirmed_authorisation` has its former assertions.
