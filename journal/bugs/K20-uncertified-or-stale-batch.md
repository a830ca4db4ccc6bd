# A replica served an uncertified digest, or an earlier last batch

Status: fixed

The project's records named it, and models testing a recorded run and stored data showed both cases. A follower that computed a wrong result gave its digest as the batch's.
Behind a slow link, `kairn batch --replica 3` named an earlier last batch than a read that had returned.

**Causes.** The answer had the replica's own digest from `CloseFunding` on. The command took the last batch from the status, which has no read barrier.

**Fix.** A batch has a settlement digest only with its certificate, and the command drops any other that a replica of 0.5.0 sends. It takes the last batch from a linearizable query.

**Cost.** One read barrier for `kairn batch` without an id. The positions digest of an unsettled batch is still one replica's: no certificate covers it yet, and members must read it to fund.

**Tests.** `batch_has_no_settlement_digest_before_its_certificate`, `the_last_batch_of_a_slow_replica_is_never_behind_an_earlier_read`.
