# K21: a trusted agreement's limit counts only cash

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** Under a limit of 100, a counterparty bought a member's whole holding for 1.

**Cause.** A trusted agreement lets one party bind both, and the ledger has no prices with which to value securities.

**Why it is open.** A limit on securities is a feature. The default mode, `matched`, is not exposed, and nor is a member with `requires_own_record`.

**Test.** `limit_of_a_trusted_agreement_bounds_the_securities_delivered` (kairn-ledger), which is expected to fail.
