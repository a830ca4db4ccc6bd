# F1: the first replica of a grown network forked the ledger on an old disk

Status: fixed

A model testing the replicas found it. A network grew from one replica to three. Replica 1 then started on a copy of its disk from before that.
It served alone, confirmed a deposit that the majority never had, certified a batch a second time, and later served as a follower with that state.

**Cause.** Rejoin polled only the voters of the best log, which for the voter set {1} is nobody. Both branches can then use the same ballots, so
Raft's log ids do not show the fork. A fork with a higher term even counted as the best log.

**Fix.**
- If the best log's voters are no majority of themselves and the later replicas in `network.toml`, Rejoin polls those too.
- A sole voter's log never beats, within one epoch, a log that has more voters. Its owner stops, as does any replica whose log is past an entry that a leader has just committed for it.
- Before it serves, and each second afterwards, a replica compares its settled digest and counts with the voters' (`peer/fork.rs`). It stops if a majority contradicts it.
  A sole voter also compares its last digest with the sender's before it installs a snapshot.
- A whole image has the old `network.toml` too, and refuses its peers. They send it the certificate that added the second signer. It finds its own signature there, and stops (`peer/growth.rs`).

**What failed.** The comparison of digests alone: a snapshot replaced the forked state first, and the forked chunks stayed. A delay before *serving*: the replica had
by then written an entry in a new term, and counted as forked at its next start. Stopping at a call from any unknown key was rejected, because anybody can make a key.

**What no replica can do.** An image with its old file that none of the others reaches has exactly the inputs of a one-replica network, and serves. It stops at their first contact; [F114](F114-old-image-ignores-growth-certificate.md) closed the cases in which it did not.
Once the first replica has been removed, the others no longer call it, so its old image serves any client that still has the old file.

**Cost.** A sole voter starts 1 s later, and waits for an added replica that its file lists (`lost_replicas` overrides that). Every replica needs one more round trip before it serves.

**Tests.** `forks.rs` in the replica's cluster tests.
