# K26: a batch has far more than a few thousand transfers

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** The peak batch of 400,000 trades takes 237,024 transfers.

**Cause.** A transfer moves one asset, so each instrument with a non-zero position needs at least one. See [netting](../netting.md).

**Why it is open.** With 60,000 instruments no netting reaches a few thousand. Bundling a pair's assets into one message would change the count, and not what moves.

**Test.** `transfers_grow_with_pairs_of_members_and_not_with_instruments` (kairn-ledger), which is expected to fail.
