# Identity, transport and client failover

## Problem

Every connection must be mutual TLS, every role's key must be able to rotate, and the operator must
never be able to act as a member. Members must also leave a lost replica within the failover targets
(300 ms for a killed process, 1 s for a silent one), with 1,000 of them doing so at once.

## Who is the peer

These options were compared by reasoning; only the chosen one was built.

| option | consequence |
|---|---|
| A certificate authority run by the operator | The operator can issue itself a member's certificate and read that member's stream. Revocation needs lists beside the ledger, which can disagree with it. Certificates expire. |
| A TLS key per principal, bound to its signing key by a ledger command | Two keys to rotate and recover, held by the same process. |
| Raw public keys (RFC 7250) | The exact model, but common gRPC libraries cannot be configured for it. |
| **A self-signed certificate of the signing key** | The peer is its public key, and the ledger's directory is the only list. Rotation and revocation are commands. |

The price is a custom certificate verifier, which is where such designs usually fail: a verifier that
accepts any certificate and skips the handshake signature lets anyone present a copied one. A test
presents each side's certificate with another private key, and expects the handshake to fail.

One key signs both handshakes and commands. The messages cannot be confused: a command's is a 32-byte
digest, and a TLS 1.3 `CertificateVerify` message has at least 130 bytes. TLS 1.2 is off.

A wrong network usually shows as a wrong replica key, before any header is read. A single mismatch
proves little, since a replica may have been replaced at the same address, and a lagging one may not
know a new member. So a client fails only when a majority denies it, which takes no timeout.

## Failover

`cargo run --release -p kairn-client --example client_cost`: 1,000 clients on one thread, two
acknowledging servers on another, loopback, on a shared AMD EPYC machine under other load; four runs.

| processor time | client | server |
|---|--:|--:|
| TLS and HTTP/2 handshake with one query | 540 to 740 us | 440 to 480 us |
| one command of 110 bytes and its reply, at 16,000 a second | 61 to 70 us | 36 to 38 us |

At that cost the 250 members of one lost follower would take about 115 ms of the others' processor
time to reconnect, just when those elect a leader. Hence the standby stream: on the virtual clock, a
killed replica costs at most two round trips and a silent one 400 to 510 ms.

Silence is counted in 100 ms ticks that skip when the process stalls, not against a deadline, so that a
process with hundreds of members that loses its core does not fail them all over at once.

A profile of the command path is flat: 36% kernel, and no function above 2.6%. Framing without HTTP/2
might save a part of the rest; it was not tried, since 16,000 groups a second take about one core
across all members.

## Wrong guesses

- *A client that stays with a working follower is balanced enough.* After one change of leader, 400
  clients were spread 37, 133, 126, 104 over the followers, and a restarted replica would have got none.
  Clients now return to their rendezvous-hash order, through the standby stream.
- *The next free sequence is safe for a one-off command.* Ed25519 is deterministic, so two processes that
  deposit the same amount at the same time would sign the same bytes, and both be told of one deposit.
  `Client::execute` starts after a random gap of up to 2^19. The same determinism makes
  `kairn deposit --sequence N` a safe retry with no stored state.

## The in-memory network

The simulation needs the real clients and services without sockets. Running HTTP/2 and TLS over
simulated byte streams would bring in rustls's randomness and a handshake per connection per seed.
`MemoryNetwork` passes tonic's requests and body frames instead, and one test suite runs against both
transports. It therefore cannot find defects in flow control or keep-alive; the runs on real processes
cover those.
