# An unchanged repeat of a trade of 0.4.0 was `rejected` when its look-up timed out

Status: fixed

**Found by** a model testing the member node.

**Symptom.** Of 200,000 repeated rows with padded ids, 180,000 were `rejected`, although all had been accepted. So was a single row during an outage.

**Cause.** A failed or unfinished look-up counted as "the network has no such trade".

**Fix.** On a network whose genesis precedes rules 4, such a row gets `unknown`. The Python client repeats only those rows.

**Cost.** On such a network, a new row with a refused spelling is also `unknown` during an outage. A large file may need to be submitted in parts.

**Test.** `repeat_that_cannot_be_looked_up_has_an_unknown_status` in `crates/kairn-member/tests/node/earlier_spelling.rs`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The search for earlier spellings is gone, with this fix and its test. A node refuses the dates concerned; see [K36](K36-respelled-id-settles-twice.md).
