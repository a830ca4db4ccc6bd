# F138: one recovery can begin two history epochs

Status: open

**Found by** `tools/promise_check --seed 1`, once, on a busy machine. The audit counted five restores after four losses of data. No other rule was violated.

**How it showed.** Three of five disks were erased. Four replicas elected a leader, which began an epoch. The fifth then deposed it, and 1.5 s later the same leader began another.
Both preceded the moment at which all replicas served, for which the runbook waits.

**Cause.** The fifth got its floors after its peers had stored the new epoch's vote, but while they still reported lost disks. `Rejoin::handle_poll` then accepts the loss again,
and chooses an epoch above every vote. 0.5.0 has the same rule.

**Effect.** Nothing is lost: the second epoch continues the best log, and pauses settlement like the first. The audit's count of restores is too high, and a member node
that was rebuilt before all replicas served may have to be rebuilt again.

**Proposed fix, not tried.** Join an epoch whose vote a replica with a lost disk has stored. That needs a proof that such a vote never belongs to an earlier recovery, whose entries
may have been lost since: two histories in one epoch would be far worse than two epochs.

A second reading found no such proof. A replica can store the vote, stall while the others commit in that epoch, and give the same report after they have lost their disks again. Waiting for the peers to
rejoin would be safe, but needs a timeout, because they may have restarted since. It would only make the case rarer, and was not built.

**Test.** `late_replica_joins_the_epoch_that_its_peers_have_begun` (kairn-coordinator), which is expected to fail.
