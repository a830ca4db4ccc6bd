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
| silent leader, openraft's timeout | 577 to 595 ms | 685 to 704 ms |
| silent leader, the failure detector below | 555 to 565 ms | 655 to 673 ms |
| killed leader, with the reset as evidence | 16 ms | 169 to 184 ms |
| deposed leader, first version | 581 ms | not measured |
| deposed leader, with its higher vote as evidence | 14 ms | not measured |

Real processes, one run each, at 10,000 trades/s with 40 members, on a shared 32-core machine with a
load average of 75 to 100:

| `kairn bench --faults` | longest gap in acknowledgements | slowest acknowledgement |
|---|--:|--:|
| `kill-leader` three times | 53 ms | 97 ms |
| `pause,partition` | 656 ms | 1,245 ms |

In that version the cut-off minority refused after 1,198 ms, and its members waited for that. A run at 40,000 trades/s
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

## Elections under saturation

Five 1-core replicas with no idle time went through 35 terms under stacked faults (`capacity.md`). To
reproduce it, five busy loops ran on each replica's core during `kairn bench --replica-cores 1 --batches 3
--faults pause --seed 1`, with the data on a tmpfs and other work on the host. The pause needs one election.
The collapse is a matter of chance, so every run is listed.

| rate | build | terms | ack p99 |
|---|---|---|---|
| 40,000 | 0.1.0 | **8**, 2, 2 | **19.4**, 0.81, 0.95 s |
| 40,000 | new | 2, 2, 2 | 0.65, 0.59, 0.69 s |
| 100,000 | 0.1.0 | **9**, 2 | **over 80 s, stopped**; 6.1 s |
| 100,000 | new | 2, 3, 3 | 5.2, 2.2, 2.6 s |
| 100,000 | new, one runtime | 2 | 8.5 s |

Both threes include a repeated election at start-up, before the load. The new build at 100,000 also has
faster netting. Only the second runtime was measured by itself, and it also gains a larger share of a core
that the scheduler divides by thread. The other changes have no figure of their own. The links
below come from the logs and from reading the code. Each change has a test, except the withheld resend.

| link in the cycle | change |
|---|---|
| Raft's tasks took turns with every member's handshake and message. | Clients have their own runtime. A connection moves to the replica's once its key proves to be a replica's. |
| openraft's lease was half the election timeout. After a round trip of 270 ms the leader rejected writes, and `quorum_loss_probe_interval` then silenced it. | The lease is 1,080 ms, the probe interval is off, and `detector.rs` starts the elections. |
| The timeout was fixed. | It is three times the longest recent delay, from 540 to 1,620 ms, and decays in 7 s. Delays above 1,080 ms are outages and do not count, so one fault does not slow the next failover. |
| After 945 ms without a leader, every replica ended its members' streams. | A replica that a majority still answers keeps them for 3.2 s. That also lets a cut-off one refuse sooner, after 675 ms. |
| After 3 s, followers forwarded every waiting command again, and each copy was verified five times. | The leader drops a copy of a queued command, and a lagging follower does not resend. |
| A replica that was replaying its log could win, and hand over to another such replica. | Lagging replicas campaign last, and are the last choice for a transfer. |

**Wrong guesses.** At first a cut-off leader's timeout and its follower's added up, to 1.7 s at their longest.
One run on a host with a load average of 160 then missed the 2 s limit for a refusal. Its logs were not kept,
so that cause is inferred. A follower now stops together with its leader, after at most 1.1 s.

Two replicas sometimes campaign within 2 ms at start-up, and a second election follows about 100 ms later.
Skipping a campaign after granting a pre-vote changed nothing in simulation, which never showed the race,
so it was not kept then; see "A second candidate in one term".

Without busy loops, at 40,000/s, in three runs of `--replica-cores 1 --batches 6` with these seven faults.
Each had five terms: the first, and one per fault of a leader. Members did not hedge.

| fault | longest gap of the network (ms) | of the median member | of any member |
|---|--:|--:|--:|
| `kill-leader` | 20 to 83 | 38 to 95 | 49 to 177 |
| `pause` | 420 to 572 | 639 to 683 | 664 to 991 |
| `partition` | 566 to 618 | 628 to 719 | 783 to 825 |
| `slow-disk`: handed over after 649 to 860 ms | 14 to 41 | 37 to 67 | 258 to 1,621 |
| `slow-follower` | 22 to 29 | 74 to 117 | 597 to 1,146 |
| `kill` | 18 to 37 | 55 to 108 | 114 to 240 |
| `empty-disk` | 11 to 47 | 41 to 176 | 55 to 302 |

A lost follower takes ack p99 above its goal of 50 ms: three runs of `--batches 3 --faults kill,empty-disk` had ack p99 59, 63
and 94 ms over all members, and one run without faults 38 ms. The remaining followers used about 20% more
CPU. The report does not know which replica a member used, so it has no p99 for the others alone.

## A second candidate in one term

One leader kill at 1,000,000 trades/s went through four terms. Its logs are gone, so the cause of that run is not known. On
one machine, kills at 400,000 and 600,000 trades/s took one election each, and 170 start-ups of five processes took one each.

The simulation shows extra terms once disks are slow. A candidate syncs its vote before it requests the others'. If that takes
longer than the 20 ms between campaigns, the next replica wins the same term with a lower ballot. The first one's ballot then
deposes it, and the followers' leases refuse the first one. Each row is 1,000 leader kills with entries in flight, one-way delays
of up to 10 ms, and a random sync time per replica and kill.

| change | kills with extra terms, sync up to 10 ms | up to 100 ms | failover there, median / p95 |
|---|--:|--:|--:|
| none | 3 | 51 | 421 / 644 ms |
| (a) deny a pre-vote for a term in which the replica has voted | 0 | 53 | 421 / 676 ms |
| (b) no campaign for 100 ms after granting a pre-vote | 0 | 22 | 420 / 616 ms |
| (b) for 200 ms **(chosen)** | 1 | 23 | 417 / 624 ms |
| (a), and (b) for 200 ms | 0 | 10 | 413 / 605 ms |

(b) is nearly free: the candidate's log is at least as long as the granter's, so if its log loses, the granter's would too.
(a) was built and removed. A denied follower adopts the higher vote and waits for an election timeout, so replacing a deposed
leader took 578 ms instead of 14, and an existing test failed. A new leader that lags, or has a slow disk, also hands over by design,
which adds a term.

## Packets

A packet costs about 85 us on the small machines. These are TCP segments a second between the leader and one
follower at 40,000 trades/s, from `ss -ti` over 10 s on loopback, one run each, as data + pure ACKs.

| traffic | 0.1.0 | with deferred replies | and reads confirmed by entries |
|---|--:|--:|--:|
| entries and commit notices, half each | 336 + 21 | 328 + 8 | 282 + 8 |
| their replies | 284 + 42 | 164 + 121 | 140 + 101 |
| the leader's control connection, both directions | 45 + 17 | 53 + 21 | 32 + 13 |
| forwarded commands | 248 + 114 | 238 + 110 | 210 + 93 |

The last run was on a busier host and had 14% fewer entries. Pings and window updates are negligible.

- A follower holds its reply to a commit notice until its next reply, for at most 20 ms. That halves the
  replies, but Linux acknowledges every second small segment, so the gain is 12% of their packets.
- Members' background checks make about 43 reads a second, and each cost a round of heartbeats. A busy
  leader now waits for the replies to its next entry, which adds up to one entry interval to a read.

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
| A reply stream that ends early causes a busy loop (8ca365747). | An early end is an error. | a test of the transport fails |
| A leader that can only send keeps its followers' leases alive. | Only messages from a leader with a majority reset the election timeout, and a follower that suspects the leader ends its lease before it votes. | a test of the pre-vote fails |
| Recovered entries are assumed durable (891475533, 65a496296). | The log is synced on open. | tested; removal not tried |
| A late snapshot replaces a newer one (729b48758). | Only increasing indexes are published. | tested; removal not tried |
| Appends with gaps are accepted (896affedf). | The transport validates them. | tested; removal not tried |
| Ready work waits for another event (cce681fdb). | Each replica wakes Raft every 25 ms. | a test of the wake-ups fails. None shows the defect itself: it needs a full channel of 65,536 notifications or 2^20 state-machine commands |

The tests and 300 random fault seeds also passed with
`--config profile.dev.package.openraft.debug-assertions=true`.

## Not done

- Each advance of the commit index sends an empty append to every follower. Merging it into the next
  entry would save about 285 packets a second per follower, but delay acknowledgements.
- A payload is copied once per follower into tonic's buffer, and again for the disk.
- 60 MB/s of entries was not measured on this crate alone.
