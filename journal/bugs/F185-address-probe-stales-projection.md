# F185: with one silent replica, the probes of its addresses delay a member's reads and make its projection wrong

Status: fixed

A model testing the fix of [F148](F148-stale-ledger-addresses.md) found it. It is a regression of that fix.

**Symptom.** The member's `network.toml` had host names, and the ledger had IP addresses of the same machines. A stale ledger after a restore on other machines is the same case. One follower of three stopped answering.
The operator then reinstated a counterparty. The next two projections still left its trade out: the cash `net` was 0 instead of -100, and the `surplus` too high (I18). After a suspension, three in a row still counted the trade.
Each look-up of a trade took 2 to 6 s instead of 20 ms, `kairn funding` 6 s, and an undated hold 2 s. It showed in 2 of 2 runs. With equal addresses, all is current and quick.

**Cause.** `ServerSet::prefers_configured` (`kairn-client/src/addresses.rs`) runs inside each directory query. It probes the file's address for 1 s and then the ledger's for 1 s. As `is_in_use && is_stale` keeps the address, the next query does so again.
`ApiState::probe_network` (`kairn-member/src/api/state.rs`) gives the refresh 2 s, ignores its timeout, and returns the cached directory, which `read_exposures` uses.

**Fix.** After a probe without an answer, the client keeps the file's address for 15 s without another, unless the ledger's address changes. The projection now fails if it cannot refresh the directory.

**Cost.** One read in 15 s can still take 2 s. A projection takes one more query.

**Test.** `test_projection_is_current_while_a_follower_is_silent`.
