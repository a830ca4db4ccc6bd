# F264: before rules 4, an own record below the retention floor is acknowledged, and releases nothing

Status: fixed

A model testing the fix of [F210](F210-repeat-below-retention-floor.md) found it. It is a regression of that fix, and minor.

**Symptom.** Under rules 3, a member with `requires_own_record` submitted its record of a trade six days late. The answer was `duplicate`, which is also the answer of a record that counts, but the trade stayed held.
It breaks "releases it when that submission arrives" (`docs/member.md`). Before the fix the row was rejected, so the back office knew. It showed in 3 of 3 runs. After five days the trade settles.

**Cause.** `decide_row` (`kairn-member/src/api/expired_trades.rs`) leaves a row to the ledger only if the trade `is_unmatched`. Before rules 4 the policy holds the trade instead, and the books learn of an own record only from the stream, which this row never reaches.

**Fix.** Such a row goes to the ledger, like a match, and is rejected for its date.

**Test.** `test_expired_own_record_is_not_acknowledged`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No member node runs before rules 5, so the case under earlier rules cannot occur, and its test is gone.
