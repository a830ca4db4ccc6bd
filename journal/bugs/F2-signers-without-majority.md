# F2: a change of the replicas left a batch without a running majority of its signers

Status: fixed

Two models, testing the replicas and the operator's tools, found it. Two removals with one replica down, or replacements during a pause and then one failure, stopped
settlement while a majority of the voters served. The ledger rejected every repair, and `status` said only that a batch was overdue.

**Cause.** The signers follow the replicas only at `CloseFunding`. The guards counted the resulting replicas, and the ledger counts listed signers, not running ones.

**Fix.** `Query::ReplicaSet` returns the pending sets of signers, and the guard needs a serving majority of each, without the removed replica. A replica that is about to get a
new address does not count either. While no batch can close, the old signers would stay for an unbounded time, so a removal is refused. `status` and the console warn
(`signers_changing`) until the signers have changed, and report the outage `no_signer_majority`. The leader also keeps a removed voter while the others lack a running majority.

**Rejected.** Keeping a removed signer as a learner while it is needed. It must read the log to sign, so the failure of any other replica would give a stolen key the ledger again (F28).

**Cost.** A removal or replacement during a pause needs `--force`. With replicas of 0.5.0 only, the guard takes the current replicas for the signers.

**Tests.** `replica_guards.rs` in the command-line tests, `problems_name_the_old_signers_and_the_loss_of_their_majority` and `voter_is_not_removed_while_the_others_lack_a_running_majority`.
