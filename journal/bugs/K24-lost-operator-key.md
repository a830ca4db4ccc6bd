# K24: a lost key of the operator, an issuer or a member's recovery cannot be replaced

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** Without the operator's key, nobody can replace a replica, or resume after a restore.

**Cause.** Only a key itself can rotate it. A member's signing key alone has a recovery key.

**Why it is open.** Recovery needs a second authority, such as a quorum of members, which is a feature. Giving an existing role that power would let it take over the network.

**Test.** `another_party_can_replace_a_lost_key_of_the_operator` (kairn-ledger), which is expected to fail.
