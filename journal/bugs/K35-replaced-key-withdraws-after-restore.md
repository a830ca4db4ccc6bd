# K35: a replaced key withdraws after a restore

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** A member's key was recovered after the backup. During the restore's pause, a node with the old key withdrew 123,456, and the issuer saw the redemption. K35's other case, the discarded batches, is in the entry of K19.

**Cause.** The restored ledger has the old key, and accepted every command as soon as the replicas served. Replacing the key again was a race.

**Fix.** Under rules 5, `BeginEpoch` blocks withdrawals until `kairn operator allow-withdrawals` or the resumption. The rejection leaves the request key unused. A withdrawal is the only command of a member that
takes effect for good during the pause.

**Rejected.** A refusal would let the old key's withdrawal wait, and apply the moment that the block ends. A block until the resumption would let trades spend assets that the issuer has already paid out.

**Cost.** One more step for the operator.

**Limits.** The old key is valid until it is replaced again, because nothing that survived names its successor. So is a replaced key of the operator or an issuer.

**Test.** `withdrawals_after_a_restore_wait_for_the_operator_and_keep_their_keys` (kairn-ledger).
