# Who verifies a signature

## Problem

With 320 members and a group every 15 ms, most groups hold three or four trades, and a signature costs more than they do.
[peak.md](peak.md) found a third of a follower's time in curve arithmetic. Gateways do not help while every replica still verifies every group.

## Options

| Option | Verdict |
|---|---|
| Every replica verifies | Kept as `skip_endorsement`, and for a replica's direct callers. |
| Only the gateway verifies | Not built. One faulty gateway could forge any member's command. |
| The gateway verifies, and each replica checks a tag from the member (PBFT's authenticators) | Chosen for 0.5.0, and withdrawn in 0.6.0. [docs/gateways.md](../docs/gateways.md#commands) has the argument. |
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

## A table for each key

Since 0.6.0 every replica verifies every command, which doubled its processor time at the peak. A group has 2.4 trades, and Ed25519 was 44% of the time.

| Option | Verdict |
|---|---|
| The library's batch equation, with cached keys | Kept for keys without a table, for processors without AVX-512 IFMA, and for auditors. |
| A table for each key, with IFMA | Chosen: `kairn-signatures`. |
| The same without vectors | Not shipped. A prototype took 25 to 29 µs, against the library's 13 to 22. |
| Half-aggregation, BLS, one-time keys, hash chains | Not built. They save no time at our batch sizes, multiply the log, or let a member split the replicas. |
| Trusting the verdicts of two other replicas | Not built. It would help on any processor, but two colluding replicas could forge. |

`s B - k A` is a sum of 96 table entries, and a batch shares one inversion. A match with R's bytes proves validity, and the library decides the rest.
The prototype gave each signature one lane, so it needed eight at a time. Now one signature's entries fill all eight lanes, and three additions combine them.
Loads and a transposition replaced its gathers through raw pointers. That leaves one `unsafe` call, after the detection of the processor.

A key gets its table after 32 valid signatures, and a call builds at most one, in 0.3 ms. So rotations cost less than the signatures that must precede them, and a start has no pause.
A signer has one table, which makes 20 MiB for 320 members and 128 MiB for 2,048.

`cargo run --release -p kairn-signatures --example verification_cost`, µs for each signature. The first host is a busy EPYC with IFMA, one run. The second is an idle one without, the median of three.

| Signatures in a batch | 1 | 2 | 4 | 8 | 16 | 128 |
|---|--:|--:|--:|--:|--:|--:|
| IFMA: the library | 26.3 | 17.4 | 15.5 | 13.9 | 13.1 | 10.9 |
| IFMA: tables | 11.6 | 8.3 | 6.9 | 6.1 | 5.7 | 5.3 |
| IFMA: tables, before the addition was inlined | 12.4 | 9.4 | 7.5 | 6.8 | 6.6 | 6.2 |
| No IFMA: the library | 44.5 | 32.4 | 24.7 | 20.8 | 19.7 | 17.0 |

I expected the prototype's factor of 3.4, which was measured on a Xeon. Here it is 2.1 to 2.3. The library is much faster on this processor, and 40% of the summation waits at prefetches.
Entries of 64 bytes, with only x and y, would halve the memory traffic for two more multiplications in seven. I did not build that.

### Whole replicas

The goal was half of 0.6.0's processor time at the peak. **It is not met.** The figures are a replica's mean µs a trade, from alternating runs of one binary with the tables switched off and on.

| Host and `kairn bench` options | 0.6.0 | Library | Tables |
|---|--:|--:|--:|
| Idle, no IFMA, with pacing instead of the tick: `--replica-cores 1 --gateways 4 --rate 40000 --batches 4` | 17.1, 16.7, 15.8 | 17.1, 17.5, 17.8 | not available |
| Six cores of a busy host, IFMA, with the tick: `--replicas 3 --gateways 2 --rate 10000 --instruments 2000 --batches 1 --batch-interval-ms 15000` | | 47.8, 48.9, 48.1 | 45.3, 45.1, 45.9 |
| The same cores: `--replicas 3 --gateways 2 --rate 40000 --batches 2` | | 12.3 | 10.8 |

So the tables save 6% at 10,000 trades/s, for about 24 MiB. The last row is one overloaded pair, with acknowledgements of 0.7 s, and other runs timed out. The peak still has to be measured on an idle host with IFMA.
Halving a share of 44% would save about a fifth. Even free signatures would not reach the goal, which also needs fewer groups and packets.

### Testing

`KAIRN_FUZZ_ROUNDS=1200 cargo test -p kairn-signatures` found no difference from the library in 878,400 signatures and 183,600 sums. Keys and R values were of small order, of mixed order,
non-canonical or off the curve, and scalars were non-canonical or at the limits of their digits. The field operations are compared with a bitwise model, at the limb bounds.
The fallback would hide a table that never matches, so one test requires a match exactly if the cofactorless equation holds. The default six rounds detected each of eight planted defects.
Other architectures were checked only by inverting the `cfg` conditions on x86-64.

### Review

A model review, independent of the author, derived these bounds from the code and found no defect.

| Value | Each limb is below | Required |
|---|---|---|
| Carry propagation of any 64-bit limbs | 2^51 + 19 × 2^13 | 2^52, for IFMA |
| Table entry: a scalar sum, difference or product | 2^51 + 2^9 | 2^52 |
| Vector product of limbs below 2^52 | (267, 213, 159, 105, 51) × 2^52 | 2^61 |
| Vector sum, before the carries | 2^62 | 2^64 |
| Vector difference, before the carries | 2^62 + 2^61. It is positive, because the bias is at least 2^62 − 38,912. | 2^64 |
| Scalar product, in 128-bit columns | 77 × 2^104, and 5 × 2^104 in the last | 2^112 and 2^107 |

Every operand of a vector multiplication is a table entry, the constant d or the result of a carry propagation, so the bounds do not depend on the number of additions.
A digit's magnitude is at most 8 for a key and 128 for the base point. A canonical scalar's highest digit is at most 1 or 16 respectively, so it has no carry.
The addition formulas are complete, so z is never zero. If it were, the inversion would fail its own check, and the library would verify the whole chunk.

Replicas partition signatures differently, because tables and isolation depend on what each has verified. Their verdicts agree because only single verification rejects,
and the cofactored batch equation accepts an invalid signature with a probability of about 2^-128.
The library has its own IFMA code, which `.cargo/config.toml` enables. Before curve25519-dalek 5.1.0 it returned wrong points for some inputs, so that minimum version is also needed for agreement.

The review added tests for four gaps: a product that reaches all five bounds (limbs of 2^52 − 1 do not), every reachable table entry, a zero z,
and a signature by the previous secret after a rotation. It did not review the library's arithmetic or the generated machine code.

## Invalid signatures

A failed batch is verified singly. With tables each signature has its own verdict. Without, the verifier remembers each failed pair of signer and gateway, for up to 65,536 signatures.
That pair's commands are verified singly, and a gateway with two failed signers gets its own batch. Remembering only signers would let a gateway isolate every member, and remembering only
gateways would let one member split every batch. I did not bisect, because a source fails the common batch only once or twice in that period.

µs for each signature, in batches of 128 of which one is invalid:

| | All valid | Before | A faulty member | A forging gateway, of eight |
|---|--:|--:|--:|--:|
| No IFMA, three runs | 19.7, 17.0, 16.9 | 64.0, 61.4, 61.3 | 19.4, 16.8, 16.8 | 20.0, 17.7, 17.6 |
| IFMA, before the inlining, one run | 7.1 | 39.5 | 6.9 | 7.3 |

Each figure is the fastest of seven passes, so it omits the failure that starts a period. An invalid signature still delays its entry by one single verification, and a forging gateway slows the commands that it carries.

## Not built

- **Verifying at the append.** It can hide at most the verification of one entry: with tables, 12 to 110 µs for 1 to 20 commands, and 0.7 ms for 128. It saves no processor time, and adds a second
  decoding, a second digest and a change of thread. It was not measured. It is worth trying without IFMA on several cores, where an entry of 128 takes 2.2 ms.

## Endorsements without the key

Under rules 6 the leader omits `member_key` from a trade group's endorsement if it is the signer's key in its directory, and a replica seals the reply for the key in its own. An endorsement then has 4 bytes instead of 35,
in the log and in each append. Its effect on latency and processor time was not measured by itself.

| Option | Verdict |
|---|---|
| The gateway omits the key, so that the spans of a broadcast bundle still match the entry | Not built. A gateway would have to know the rules. The leader sends the short endorsements as a literal instead. |
| `Admission` returns the key that authenticated each command | Not built. The directory at the time of the reply differs only after a `RotateKey`. |
| A signer with any other command in the entry keeps all its keys | Chosen. A rotation in an earlier entry has had its reply first, and has ended the connection. |

A first byte of 0 marks the new list, because the old one is never empty. The auditor reads history, and not the log, so it is unchanged.
