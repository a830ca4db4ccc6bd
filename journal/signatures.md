# Who verifies a signature

## Problem

With 320 members and a group every 15 ms, most groups hold three or four trades, and a signature costs more than they do.
[peak.md](peak.md) found a third of a follower's time in curve arithmetic. Gateways do not help while every replica still verifies every group.

## Options

| Option | Verdict |
|---|---|
| Every replica verifies | Kept as `skip_endorsement`, and for a replica's direct callers. |
| Only the gateway verifies | Not built. One faulty gateway could forge any member's command. |
| The gateway verifies, and each replica checks a tag from the member (PBFT's authenticators) | Chosen. [docs/gateways.md](../docs/gateways.md#commands) has the argument. |
| The gateway and a second machine each verify and sign a bundle | Not built. It adds a hop, and packets are scarcer than arithmetic. |

## Result

Five 1-core replicas, eight 1-core gateways, 320 members on 41 machines, 40,000 trades/s. One run each of three batches, on the same machines,
built without LTO. The shares are of one core, on the three machines that followed in both runs.

| | Thread that prepares and admits | Idle |
|---|--:|--:|
| every replica verifies | 23, 31, 29% | 42, 19, 24% |
| tags | 5, 6, 6% | 72, 69, 64% |

That overstates the gain: the run with tags had a saturated leader, and so fewer and larger groups. In a run with a better leader, on other machines, the thread
took 9 to 12%. The latencies of the two runs cannot be compared, because different machines led.

The price is 75 bytes in the log for each group, with five replicas, and a weaker guarantee when a member and a gateway collude.

## What went wrong

- The first version used a tag only if the logged key was the signer's in the directory at the time of preparation. A replay prepares entries with an older
  directory. A test in which a member and a gateway collude showed that a replica then decided differently after a restart, and never rejoined. The check now depends only on the log.
- A command's digest does not cover its signature. A gateway could have damaged the signature, and given the member an authentic, final rejection of a command
  that it then submitted intact. Tags, replies and waiting commands are therefore all bound to the signature too.
- Authenticating pages with a MAC would have needed grants that expire, so that a former gateway stops reading. Encrypting them needs no renewal.

## The batch verifier

`batch_verification.rs` differs from `ed25519_zebra::batch` only in caching decompressed keys. The fastest of 60 alternating passes over 320 keys, on a busy machine:

| Signatures in a batch | Own | Library |
|--:|--:|--:|
| 16 | 17.7 µs | 23.8 µs |
| 64 | 19.6 µs | 28.6 µs |

On a gateway, at about 1,000 signatures a second, that is under 1% of a core. But a network may have no gateways, or lose them. Each replica then verifies about
10,000 a second, and the cache saves an estimated 6 to 9% of its core when it has least to spare. It stays. [Whole nodes](testkit.md#own-code-against-the-libraries) later confirmed that estimate.
