# F336: nothing settles while the link to a needed follower has a round trip of 0.6 s

Status: fixed; the README lists the limit below

A model testing the core found it. It is minor: it needs two faults, `deployment.md` asks for round trips of at most 30 ms, and a setting avoids it.

**Symptom.** One of three replicas is dead, and a proxy delays the link between the other two without losing a byte. With a round trip of 600 ms (1 of 1 runs) or 700 ms (3 of 3), both report that they have no majority,
and no batch settled in 60 s. R13 says that settlement continues while a majority runs, and that a slow link does not stop it. Nothing is lost.
With 100 ms or 400 ms, batches settle. They also do with 600 ms and `election_timeout_ms = 5000`. With a proxy that also delays the TCP handshake, on a saturated machine, 300 ms and 400 ms stopped settlement in one run each.
A slow link alone stopped nothing: a leader whose links took up to 500 ms was replaced, or kept settling.

**Cause** (read in the code, and not traced). Heartbeats, polls and read indexes have the fixed `CALL_TIMEOUT` of 1 s (kairn-consensus/src/transport.rs), which includes the TLS handshake. `Transport::handle_timeout` drops the channel,
so each attempt starts another handshake. `FailureDetector` (detector.rs) adapts its freshness limit only up to 9/8 of `election_timeout_ms`, or 607 ms, so the leader's last acknowledgement is never fresh.

**Fix.** Each replica measures its round trips, also on a connection whose call has timed out, and derives the timeouts of calls, reads, reports and elections from them. See [slow-replicas.md](../slow-replicas.md).

**Limit.** openraft rejects writes while the last acknowledgement by a quorum is older than its lease, which is twice `election_timeout_ms`. A round trip above 1.08 s therefore still needs that setting.

**Tests.** `commits_and_reads_steadily_with_a_long_round_trip_to_a_needed_follower` in kairn-consensus, and `tests/regressions/consensus/test_slow_needed_link.py`.

**The test's proxy had a race.** The test failed in about one run of five, with every new connection timing out. A reset closed a socket that the proxy had just accepted, `setsockopt` then failed, and that ended the proxy's loop. It now sets the option before it
lists the socket. Side by side, 18 of 18 runs passed with that, and 9 of 12 without. No limit or assertion changed.
