# F336: nothing settles while the link to a needed follower has a round trip of 0.6 s

Status: open

A model testing the core found it. It is minor: it needs two faults, `deployment.md` asks for round trips of at most 30 ms, and a setting avoids it.

**Symptom.** One of three replicas is dead, and a proxy delays the link between the other two without losing a byte. With a round trip of 600 ms (1 of 1 runs) or 700 ms (3 of 3), both report that they have no majority,
and no batch settled in 60 s. R13 says that settlement continues while a majority runs, and that a slow link does not stop it. Nothing is lost.
With 100 ms or 400 ms, batches settle. They also do with 600 ms and `election_timeout_ms = 5000`. With a proxy that also delays the TCP handshake, on a saturated machine, 300 ms and 400 ms stopped settlement in one run each.
A slow link alone stopped nothing: a leader whose links took up to 500 ms was replaced, or kept settling.

**Cause** (read in the code, and not traced). Heartbeats, polls and read indexes have the fixed `CALL_TIMEOUT` of 1 s (kairn-consensus/src/transport.rs), which includes the TLS handshake. `Transport::handle_timeout` drops the channel,
so each attempt starts another handshake. `FailureDetector` (detector.rs) adapts its freshness limit only up to 9/8 of `election_timeout_ms`, or 607 ms, so the leader's last acknowledgement is never fresh.

**Proposed fix.** Derive `CALL_TIMEOUT` from the adaptive election timeout, and let a handshake in progress outlive the call that started it. At least, name the limit and `election_timeout_ms` in `deployment.md`.

**Why it is open.** No fix was attempted. It would change the timeouts of every call between replicas, for a link that is 20 times slower than the documented limit. `deployment.md` names the setting.

**Test.** `tests/known_issues/test_slow_needed_link.py`. It passes with `round_trip_ms=100`.
