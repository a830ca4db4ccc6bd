# F253: before rules 5, `funding finish-recovery` reports a malformed command

Status: fixed

A model testing upgrades found it. It is minor: nothing changes, and replicas of both releases agree. The fix of F206 caused it.

**Symptom.** Under rules 4, `kairn funding finish-recovery` exits with 1 and `invalid command: the payload is not an encoded command`. Under rules 3 it says that it `needs rules 4`, although it needs rules 5.
Neither `docs/cli.md` nor `docs/member-api.md` says that it needs rules 5. Other requests that the active rules lack name them. It showed in 9 of 9 calls, with replicas of 0.5.0, of this release, and mixed.

**Cause.** `Context::execute_back_office_command` (`kairn-member/src/commands.rs`) compares `get_required_rules()` only with rules 4. The node signs the command, and the ledger discards its payload.

**Fix.** The node refuses the request before it signs anything, and names rules 5.

**Test.** `test_finish_recovery_names_the_rules_that_it_needs`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs before rules 5, so the case under earlier rules cannot occur, and its test is gone.
