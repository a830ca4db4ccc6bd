# Consensus: openraft behind a narrow API

## Problem

The log must survive any minority of failures, acknowledge through a follower within 50 ms, and
replace a leader within 300 ms (killed) or 1 s (silent). The same code must run in a seeded
simulation.

## Library

The evaluation before this work compared openraft 0.10.2, raft 0.7.0 and omnipaxos 0.2.4. Throughput
did not decide it: openraft and raft moved 290,000 and 274,000 shared 64 KiB entries a second in
memory, and the target needs 855. openraft is maintained, builds without `protoc`, and has pre-vote,
pipelining, a parallel leader fsync and a setting for a follower whose log goes backwards. It is
pinned, and none of its types is public or stored, so it can be replaced.

At 40,000 trades/s on five 1-core replicas, a 4 s profile gave symbols of openraft and this crate
1.6% of the replicas' samples, gRPC and TLS 5.2%, and Ed25519 35%. Kernel time is not attributed.

## Failover

Times run from the fault to the next commit, with five replicas. They are simulated, with instant
disks: `cargo test -p kairn-consensus failover -- --nocapture`.

| fault | round trip 2 ms | round trip 30 ms |
|---|--:|--:|
| silent leader (the election timeout alone) | 577 to 595 ms | 685 to 704 ms |
| killed leader, with the reset as evidence | 16 ms | 169 to 184 ms |
| deposed leader, first version | 581 ms | not measured |
| deposed leader, with its higher vote as evidence | 14 ms | not measured |

Real processes, one run each, at 10,000 trades/s with 40 members, on a shared 32-core machine with a
load average of 75 to 100:

| `kairn bench --faults` | longest gap in acknowledgements | slowest acknowledgement |
|---|--:|--:|
| `kill-leader` three times | 53 ms | 97 ms |
| `pause,partition` | 656 ms | 1,245 ms |

The cut-off minority refused after 1,198 ms, and its members wait for that. A run at 40,000 trades/s
with a load average near 190 stayed in term 1.

Options:

- **Shorter timeouts.** The evaluation measured a median of 482 ms with timeouts of 150 to 300 ms,
  because a follower waits for the lease and then for its timeout. Reaching 300 ms would turn a
  stall of a 1-core leader into an election. Not built.
- **The connection reset as evidence (chosen).** When the leader's append stream closes, a follower
  polls it. After two connection failures it ends the lease locally and campaigns through pre-vote,
  highest id first, 20 ms apart. One follower's mistake is harmless, because the others keep their
  leases. Reads use ReadIndex, so safety never depends on a lease.

**Wrong guess:** that checking the vote before triggering a campaign was enough. Under load, on real
processes, the trigger reached Raft just after it had voted for the winner. It campaigned one term
higher and deposed the winner, and the followers then waited 600 ms for the lease. Simulated disks
are instant, and 200 failovers with random delays did not reproduce it (maximum 179 ms). There are
two fixes. A fast campaign may send pre-votes for one term only; no test reproduces that race. And a
leader that reports a higher vote counts as gone, which has a test and bounds any remaining race.

**Slow disk.** A leader commits without its own fsync, so a slow disk does not show in latency at
first. It hands over when the commit index leads its durable index by 200 ms in three samples in a
row. A bound on fsync time alone would rotate leaders indefinitely when every disk is slow.

## Working around openraft

| behaviour | measure | evidence from removing it |
|---|---|---|
| A failed snapshot installation is fatal. | The owner installs first, and Raft is told afterwards. | not tried |
| Apply and start-up read the log with no bound in bytes. | They get headers only; payloads are loaded in 4 MiB pages. | not tried |
| Writes are rejected until a new leader's first acknowledgement, and whenever its lease lapses. | A rejected group is retried before any later one. | the ordering test fails |
| Election timeouts come from an unseeded generator. | A range of one value, staggered by replica id. | not tried |
| The log is purged by entry count, even behind a slow installation (openraft issue 1706). | Purge by bytes: 64 MiB, or up to 4 GiB for a responsive follower. | two snapshot tests fail |
| A crash between installation and purge leaves a conflicting log (6185951eb). | The vote is durable first, and the log is reconciled on start. | two tests fail |
| A snapshot over a shorter log of a higher term breaks the log order (da57e448e). | Those entries are truncated first. | openraft panics, with its debug assertions on |
| A reply stream that ends early causes a busy loop (8ca365747). | An early end is an error. | the test still passes: openraft backs off in the case that it covers |
| A leader that can only send keeps its followers' leases alive. | `quorum_loss_probe_interval`. | the test still passes: heartbeats stop while replies are blocked |
| Recovered entries are assumed durable (891475533, 65a496296). | The log is synced on open. | tested; removal not tried |
| A late snapshot replaces a newer one (729b48758). | Only increasing indexes are published. | tested; removal not tried |
| Appends with gaps are accepted (896affedf). | The transport validates them. | tested; removal not tried |
| Ready work waits for another event (cce681fdb). | None. | not observed |

The tests and 300 random fault seeds also passed with
`--config profile.dev.package.openraft.debug-assertions=true`.

## Not done

- Each advance of the commit index sends an empty append to every follower, which replies. Merging
  it into the next entry would delay acknowledgements, and the profile shows little to gain.
- A payload is copied once per follower into tonic's buffer, and again for the disk.
- 60 MB/s of entries was not measured on this crate alone.
